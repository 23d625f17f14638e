# `restore --json` printed the archive's creation time as `backup_time`

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The time preceded the restored commits by the archive's age.

**Cause.** The field came from the manifest's header, which is right only for a one-time backup.

**Fix.** For an archive it is the time of `backup_version`.

**Tests.** `test_backup_time_is_that_of_restored_version`.

**Cost.** None.
