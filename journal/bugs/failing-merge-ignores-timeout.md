# An import whose merge did not fit on the disks never ended

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** With `--timeout 15`, it still ran after 90 s, and kept its prefix reserved.

**Cause.** Each request restarted the failed merge, and the importer took a busy server for progress.

**Fix.** The timeout runs from the first error until a further replica has sealed a shard.

**Tests.** `ImportTest.MergeThatKeepsFailingEndsAtTimeout`.

**Cost.** None known. Not measured.
