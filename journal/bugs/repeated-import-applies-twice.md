# The repetition of an interrupted import applied it twice

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The command was killed after its commit, and the game consumed all imported gifts. The documented repetition imported them again.

**Cause.** The importer looked for an earlier publication only if the prefix held a row. The topology also keeps only 32 ended jobs.

**Fix.** The importer always looks first. From cluster version 4 on, the leader records each published part as a system row, which backups, archives and standby clusters carry.
A new leader writes the rows of the jobs in its topology again, since its predecessor may have ended directly after a publication.
If the input was published and the prefix is empty, the repetition cannot be told from a deliberate second import. The command then changes nothing and fails, since success would mislead the second kind of caller.

**Tests.** `test_repetition_changes_nothing_after_rows_are_consumed`, with 0 and 40 later jobs, `test_restored_cluster_recognizes_repeated_import`,
`test_cluster_restored_from_archive_recognizes_repeated_import`, `ImportTest.NextLeaderRecordsPublishedParts` and `PublishedPartsTest`.
A tester of this fix found that a repeated empty part still began a second job, which the other parts then joined: `test_repeated_empty_part_begins_no_second_import`.

The first fix listed the last 4,096 parts in the topology. That travels in one frame and is in no backup, so older imports, and all before a restore, still applied twice.
Its expected failure called the list's functions, which are deleted. Two tests replace it. `PublishedPartsTest.RecognizesPartAfterManyLaterImports` shows that the same 5,000 jobs leave the row intact.
In `ImportTest.RecognizesRepetitionAfterManyLaterImports`, the real importer finds that row after 100 imports, once the topology has dropped its job. Each simulated import takes about 20 ms, so 5,000 are too slow there.

A tester of the system rows (model-labelled) found a false success. A forced restore had kept the record of an import and left out its rows, and one later row in the prefix made the repetition exit with 0.
A record from before the cluster's restore or promotion now only refuses: `test_restored_cluster_reports_success_only_for_its_own_imports`.

**Cost and limits.** A deliberate second import of the same input needs another `--job`. Each part keeps a row of about 30 bytes forever. An import makes one or two more reads, so it needs the shard of the system rows.
The first batch after an election rewrites the rows of up to 33 jobs. Speed was not measured.

**A copy at exactly the publication's version.** The rows are in the batch after the publication, since table servers, followers and the archive's format all take a publication for the only entry of its record.
A cluster that was restored or promoted at that version had the imported rows without their record. The leader now also records each part once its whole job is staged, which precedes the publication, and the next batch replaces that row.
A cluster ignores its own such rows, because it knows the job's end. One that has inherited the row cannot tell whether it holds the publication, and refuses the input.
The tests are `test_cluster_restored_at_version_of_import_recognizes_its_repetition` and `PublishedPartsTest.EachLeaderRecordsJobOnceAllPartsAreStaged`.

That costs one more read for each import, and a needless refusal: a copy from between the staging and the publication, or from after the abort of a staged job, needs another `--job` for the same input
(`test_cluster_restored_before_publication_imports_with_another_job`). The rows of an aborted job stay. By reading, a job that was published before `tillerkv upgrade` has no staged row. [While the system rows are lost](import-without-system-rows-is-not-recorded.md), the records are deferred.
