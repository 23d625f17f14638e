# A committed import failed while the archive's target was down

**Found by** CI. The [wait for archive writers](acknowledged-import-dies-with-cluster.md) introduced it, so no release has it.

**How it showed.** The S3 server was killed, and a later import, which had committed, exited with 4 after its `--timeout`.

**Cause.** The command waited for each writer that had seen its commit, even if that writer could store nothing. A writer whose target hung kept reporting, so the command waited without limit.

**Fix.** A writer reports only while it stores the log: it falls silent 20 s after its last write. If a writer falls silent before it has begun the copy, the command names it on standard error, and succeeds.
The remaining failures exit with 3 and name the commit's version: a writer that stops during the copy or cannot copy the rows, and a cluster without a leader.

The first form of this fix gave up on every silent writer. A tester (model-labelled) paused a writer for 12 s in mid-copy, and lost the acknowledged rows with the cluster.

**Tests.** `test_archive_survives_second_writer_and_restart_of_the_server`, `test_import_succeeds_if_the_target_of_the_writer_hangs`, `test_import_waits_for_a_writer_that_restarts_during_the_copy`,
`test_import_publishes_nothing_if_the_writer_stops_during_the_copy`, `test_import_publishes_nothing_if_the_running_writer_cannot_copy_it`.

**Cost and limits.** A stopped writer delays the command by up to 10 s, and a hung target by about 30 s. A purge treats a writer with a hung target as stopped, and may revoke its snapshot.

After such a success, the returned writer archives the later commits before the imported rows, so the loss of the cluster during that copy costs their range:
The result now says so: `test_import_during_writer_outage_reports_that_its_rows_are_not_archived`. Failing the command instead was the behaviour that this page describes, and breaks programs that import while a target is down.

**Why it stays open.** One part is proven, and the other was attempted and undone.

*No fix keeps the success.* While the writer is stopped or has no target, nothing reaches the archive, so the rows are only on the table servers when the command exits.
A returned writer needs time to copy them, and the cluster can be lost within that time, whatever it copies first. The test would pass if the writer archived no later commit until it had the rows, as 0.3.0 did in effect.
The same loss of the cluster would then cost the range and also all later commits. An ordinary commit that is acknowledged during the outage is equally unprotected until the writer has caught up.

*Withholding the success does prevent the loss, and was the first form of the wait* for a writer without a target. It is this page's bug: it broke programs that import while a target is down, which 0.3.0 allows and an existing test requires.
It was not tried for a stopped writer, where it breaks the same programs. The cluster also cannot tell a stopped writer from a retired one, so every later import would fail until a new command removed that archive.
A prefix restore must not depend on a stopped writer at all, since it is the tool for an incident.
