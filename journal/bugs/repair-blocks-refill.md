# A refill stayed unreadable on servers that had once repaired a block

Found by a model acting as tester (model-labelled).

- **Symptom.** The import into a lost range succeeded, and no replica served the range.
- **Cause.** A repair marked all keys of the block as distrusted, and only a copy removed the mark. So it stayed forever on keys
  that were not assigned to the server, and an import left marked ranges missing.
- **Fix.** The repair of a block erases its range and leaves no mark. A mark on unassigned keys, as from an earlier release, is
  erased with its rows before the next record. An import removes the mark of a range that it completes.
- **Test.** `RangeRepairTest.RepairRevivesNoRowOfUnassignedRange` and `ErasesUnassignedRangeThatEarlierReleaseDistrusted`.
- **Cost.** None known. Not measured.
