# A committed import failed while the archive's target was down

**Found by** CI. The [wait for archive writers](acknowledged-import-dies-with-cluster.md) introduced it, so no release has it.

**How it showed.** The S3 server was killed, and an import that had committed exited with 4 after its `--timeout`.

**Cause.** The command waited for each writer that had seen its commit, even after that writer had stopped reporting. A writer whose target hung kept reporting, so the command waited without limit.

**Fix.** The command waits only for writers that report, and a writer reports only while it stores the log: it falls silent 20 s after its last write. The command names such a writer on standard error, and succeeds.
Its rows are then as unprotected as every other commit. The two remaining failures, a running writer that cannot copy the rows and a cluster without a leader, exit with 3 and name the commit's version.

**Tests.** `test_archive_survives_second_writer_and_restart_of_the_server`, `test_import_succeeds_if_the_writer_archives_no_commits`, `test_import_fails_after_its_commit_if_the_running_writer_cannot_copy_it`.

**Cost and limits.** A stopped writer delays the command by up to 10 s, and a hung target by about 30 s. A purge treats a writer with a hung target as stopped, and may revoke its snapshot.
