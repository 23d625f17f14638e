# `set_max` of damaged rows stopped all replicas for good

Found by a model acting as tester (model-labelled).

- **Symptom.** Each replica was damaged in another row, and stopped at the record that needed the old value. None repaired itself.
- **Cause.** A repair asked its source for the newest committed version, which a stopped replica never reaches.
- **Fix.** A stopped replica accepts any source that is not behind it, at a version that the source chooses. The replica that is
  furthest behind can therefore always repair itself, and then serves the others.
- **Test.** `RangeRepairTest.RepairsReplicasThatAtomicMutationsOfDamagedRowsHaveStopped`.
- **Cost.** None known. Not measured.
