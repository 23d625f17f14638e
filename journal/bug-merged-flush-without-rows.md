# The replay of flushes fails after a merged flush without rows (open)

**Found by** a model acting as tester, by reading (model-labelled). Reproduced in a unit test, not on real processes.

**How it showed.** A store that had [lost its manifest and the mirror](bug-lost-manifest-and-mirror.md) stayed closed, although its history held every row. It kept its files.

**Cause.** A flush without rows takes a sequence number, but has no file in the history. Once a merge has deleted its table, the replay ends below `SEQUENCE`.

**Failed attempt.** Relying on the generations alone opens this store. It also opens one that lacks a durable flush, so `OpensWithoutHistoryOnlyIfNoFlushIsMissing`
fails: nothing else shows that the last flush is missing.

**Not tried.** Storing the generation in `SEQUENCE`, which changes a released format.

**Test.** `FlushReplayTest.ExpectedFailureOpensAfterMergedFlushWithoutRows`.
