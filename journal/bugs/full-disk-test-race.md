# A test of full row disks failed intermittently

**Found by** a model (model-labelled). `test_drains_end_refusal_of_commits_by_full_row_disks` failed once, and then in 1 of 89 repetitions.

**Cause.** Two full replicas stop the commits. If the third had flushed all its rows by then, it wrote only a few KiB every 30 s. These fit
in the space that its expired history freed, so it correctly never reported the `out_of_space` for which the test waited.

**Fix.** The test keeps that disk full while it waits. Its condition and timeout are unchanged.

**Test.** With that order forced, the old wait failed in 2 of 2 runs, and the new one passed in 3 of 3.
