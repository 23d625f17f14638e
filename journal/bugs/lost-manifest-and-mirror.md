# A store did not open if its manifest and the mirror both lost records (partly fixed)

**Found by** a model, as a limit of [its earlier fix](manifest-single-copy.md) (model-labelled).

**How it showed.** With both files truncated, every open reported `corruption`, although all tables were intact.

**Cause.** The open took the order of the tables only from those files.

**Fix.** Each flushed table has a state record with its generation, which orders the flushes. `replay_flushes` ingests the missing ones into an earlier
state, in a directory of hard links. One atomic exchange installs the result, and only if the generations have no gap, it reaches the sequence numbers of `SEQUENCE`
and of the manifest, no table has a later generation, and all checksums are valid.

**Tests.** `PersistentFaultTest.OpensWithTruncatedManifestAndMirror`, `FlushReplayTest`, and `test_all_replicas_recover_truncated_manifest_and_mirror` on real processes. Four tests that require
a failed or partial open now also remove what the replay would use: the history, or the lost flush's footer. Their assertions are unchanged.

**Cost.** Such an open reads the whole database, as can one with a missing table. No format changes.

**Open.** If a lost record is that of a merge, and the history no longer has its inputs, the store stays closed and keeps its files
(`FlushReplayTest.ExpectedFailureOpensAfterLostCompactionWithoutHistory`). No table shows whether a merge had finished, or which inputs it replaced. A wrong guess would omit
rows or count deltas twice.

**No safe fix exists for these files.** Without a manifest and the history, nothing lists the outputs of a merge. Take a store whose merge wrote three tables and which has also lost the
middle one, and a store that never had the rows of that table. Gaps in the file numbers are normal, and the remaining tables need not differ. To open the second store is therefore to serve the
first with rows missing, and a missing table is a fault that the store must detect. Only a third copy of the manifest would help, and the same damage can reach that.
