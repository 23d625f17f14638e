# `restore --lost-shards` on a standby cluster waited for its timeout

**Found by** a model acting as tester (model-labelled), by reading, and reproduced on real processes.

**How it showed.** The command exited with 4 and `unavailable` after `--timeout`. It never worked on a standby: release 0.3.0 exits with 2 at once, because the archive is another cluster's.

**Cause.** The check of the backup's history needs a confirmed version, which a standby refuses with a retryable error.

**Fix.** The command refuses a standby with `invalid_argument`, and names `restore --follow`, which refills its lost ranges.

**Test.** `test_refill_of_standby_cluster_is_refused_as_invalid`.

**Cost.** None.
