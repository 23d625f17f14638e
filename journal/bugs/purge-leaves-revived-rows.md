# `purge` left values that the repair of a former replica had revived

Found by a model acting as tester (model-labelled).

- **Symptom.** A live row file held deleted values after a successful purge.
- **Cause.** The repair emptied a block of tombstones, and rewrote only the keys that were assigned to the server. The older
  values became current rows, which no compaction removes.
- **Fix.** The repair erases all keys of the block first. Ranges that an earlier release left in that state are erased after the
  upgrade, and a purge waits for that.
- **Test.** `RangeRepairTest.RepairRevivesNoRowOfUnassignedRange` and `ErasesUnassignedRangeThatEarlierReleaseDistrusted`.
- **Cost.** A purge can wait for that erasure after the upgrade. Not measured.
