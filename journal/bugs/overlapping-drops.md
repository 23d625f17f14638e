# A copy could write rows below the tombstone of an earlier drop

- **Finder:** A model acting as tester, by reading. It was reproduced on the simulated runtime, not on real processes.
- **Symptom:** A replica dropped two partly overlapping ranges at one version, and later copied them again with a snapshot that had been opened at an
  older version. It wrote the rows at that version, below the tombstone, which would hide them. The test's row store aborts on that write.
- **Cause:** A topology record does not advance the version, so both drops had the same interval. `PastRanges::add_range` ignored all of a range that
  overlapped one with that interval.
- **Fix:** It adds the missing parts. A chunk now also ends at the boundary of a dropped range, which used to exclude older snapshots from the whole
  chunk.
- **Tests:** `RepeatedCopyTest.KeepsRowsAfterOverlappingDropsAtOneVersion`, `SnapshotCopyTest.HoldsSnapshotAroundRangeThatTargetHasDropped`.
