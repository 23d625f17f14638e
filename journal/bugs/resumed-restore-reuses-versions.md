# A restore that 0.2.0 began reused the original cluster's versions

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The original cluster had reached version 213, and the cluster whose restore 0.3.0 completed assigned version 27.

**Cause.** Release 0.2.0 stored no `skipped_count`, and a resumed restore kept the stored value of 0.

**Fix.** The leader adopts the count of the first request that resumes such a restore.

**Tests.** `RestoreTest.ResumedRestoreOfEarlierReleaseGetsOneSkippedCount`.

**Cost.** None.
