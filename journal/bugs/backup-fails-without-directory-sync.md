# A backup failed on a share that cannot sync a directory

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** `fsync` of a directory gave EINVAL, and the backup failed.

**Cause.** Every error of that call was fatal.

**Fix.** EINVAL means that the file system has no such operation, and is accepted. That also applies to the directories of table servers.

**Tests.** `DirectorySyncTest.AcceptsAFileSystemWithoutThatOperation`.

**Cost.** None.
