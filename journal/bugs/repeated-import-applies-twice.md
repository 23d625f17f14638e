# The repetition of an interrupted import applied it twice

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The command was killed after its commit, and the game consumed all imported gifts. The documented repetition imported them again.

**Cause.** The importer looked for an earlier publication only if the prefix held a row. The topology also keeps only 32 ended jobs.

**Fix.** The importer always looks first. From cluster version 4 on, the topology lists a digest of the last 4,096 published parts, apart from their jobs.
If the input was published and the prefix is empty, the repetition cannot be told from a deliberate second import. The command then changes nothing and fails, since success would mislead the second kind of caller.

**Tests.** `test_repetition_changes_nothing_after_rows_are_consumed`, with 0 and 40 later jobs.
A tester of this fix found that a repeated empty part still began a second job, which the other parts then joined: `test_repeated_empty_part_begins_no_second_import`.

**Cost and limits.** A deliberate second import of the same input needs another `--job`. A repetition after more than 4,096 other parts is not recognized.

That limit is open, with the expected failure `ExpectedFailureRecognizesPartAfterManyLaterImports`. The topology travels in one frame, so no list or filter in it can recognize
unboundedly many inputs without refusing new ones. A fix has to store each digest as a system row in the publication's commit, and let the leader load it for a `QUERY`. That was not attempted.

For the same reason, a backup lacks the list, so a restored cluster recognizes no earlier import: the expected failure `test_restored_cluster_recognizes_repeated_import`. By inspection, a promoted standby is the same.
System rows would fix both.
