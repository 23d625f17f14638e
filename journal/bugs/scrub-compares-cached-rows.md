# A scrub compared cached rows, and reported repairs that a restart undid

Found by a model acting as tester (model-labelled).

- **Symptom.** A stored row that differed from both other replicas passed the scrub, and was served after a restart.
- **Cause.** Comparisons read through the row cache and the block cache. The report waited for the copy, but not for its flush.
  The test for this also showed that a scrub just after a start compared nothing, because the server knew no other replica yet.
- **Fix.** Copies, comparisons and the probes of a repair read data blocks from the files. A scrub waits until the server's
  replicas are complete and durable, compares a replaced page again, and fails if it does not learn the other replicas.
- **Test.** `BlockRepairTest.BulkReadReturnsStoredRowInsteadOfCachedOne` and
  `RangeRepairTest.ScrubReportsRepairOnlyOnceItIsDurable`.
- **Cost.** A scrub of a server that is being rebuilt waits for the rebuild.
