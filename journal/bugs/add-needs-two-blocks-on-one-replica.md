# A row is unreadable if each replica has either its base value or its `add` damaged

- **Found by:** A tester, which is a model (model-labelled), on real processes.
- **Symptom:** Reads of that row, and scans over it, time out until it is overwritten. No read is wrong, and one intact replica suffices.
- **Cause:** A flush writes an `add` as a delta, without reading the base value. Until a compaction merges the two, a read needs both blocks on one replica. A repair copies only whole rows, so it has no source.
- **Fix:** None; two were considered from the code, and neither was built. Replicas flush at different versions, so the delta of one does not fit the base of another, and joining them could count an `add` twice.
  A flush that reads each base value would make the newer block sufficient, at the cost of a read for each such row, and would itself fail on a damaged base.
- **Test:** `DamageScannerTest.ExpectedFailureReadsRowWithDamagedBaseOrDeltaOnEachReplica`, an expected failure.
