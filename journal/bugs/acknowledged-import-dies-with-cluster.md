# An import that had succeeded was lost with its cluster

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** `import` exited with 0, the cluster was lost 10 s later, and none of its 1,280 rows was restorable, although the archive's writer had run throughout.

**Cause.** The log lacks imported rows, so the writer copies them after the publication. Nothing told the command whether an archive exists, or how far it is.

**Fix.** The writer reports its newest wholly restorable version to the leader four times a second, as a field of an import's `QUERY`. After their commit, `import`,
`restore --prefix` and `restore --lost-shards` poll those reports, and succeed once each running writer has reached that version.

- The reports are in the leader's memory. From cluster version 4 on, the topology lists the archives, so a new leader makes importers wait for their first reports.
  The writer prints `ready` only after the leader has recorded it.
- A writer that has been silent for 10 s and has not begun the copy is stopped. It archives no ordinary commit either, so [the command succeeds](import-fails-while-archive-target-is-down.md).
- If a writer stops during the copy or fails to copy for `--timeout`, the command fails and says that the rows are served but may not be archived.

Archiving the staged files before the publication was rejected. The range would stay reserved during the copy, and a writer's outage would delay the rows themselves.

**Tests.** `test_acknowledged_import_is_restorable_after_the_loss_of_the_cluster`, `test_acknowledged_prefix_restore_is_restorable`,
`test_import_publishes_nothing_if_the_running_writer_cannot_copy_it`, and `ArchiveRegistryTest`.

**Cost and limits.** With a running writer, the commands take as much longer as the copy, plus about a second. Within 10 s of a writer's end they wait for the rest of those 10 s.
The rows are visible and writable before they are archived, so the loss of the cluster during the wait still costs that range, and the command then fails.
A writer or a leader of release 0.3.0 exchanges no reports, and before `tillerkv upgrade` a new leader knows a writer only from its first report. The load on the leader was not measured.

**A repeated refill.** A tester (model-labelled) interrupted `restore --lost-shards` during its wait. The repetition found no lost range, and exited with 0 at once.
It now waits for the cluster's current version: `test_forced_promotion_keeps_rows_and_commits_after_uncopied_refill` repeats the command.

**Before `tillerkv upgrade` (open).** The same tester found that a leader of 0.3.0 ignores the writer's reports, so the command sees no writer and succeeds. At cluster version 3 a new leader does not know the writers either.
The leader is the only process that both can reach, since a command has no access to the archive. Failing instead would fail every import into a cluster without an archive.
The commands now refuse such a cluster.

Three other channels were considered, and not built. Reports as rows or outcomes would be four commits a second in an idle cluster, which the writer would archive and a rollback would leave behind.
A session or lease of the writer needs the system rows, whose refill is one of the commands that wait. An option that names the archive protects nobody by default.

**Other writers (open).** A tester (model-labelled) showed that a writer of 0.3.0 is not awaited at cluster version 4 either. It sends no report, and reads the log as a change feed does, so the upgrade's steps now restart it.
[Writers of two copies of one archive](writers-of-copied-archive-count-as-one.md) count as one.
