# A repaired replica returned rows that were deleted during the repair

Found by a model acting as tester (model-labelled).

- **Symptom.** A transaction read consumed rows again at a version after the repair, and committed. A replica that copied that
  version kept them.
- **Cause.** The clear that hid the old rows followed the emptying of the block. The store omitted the part that it had just read
  as empty, but an older file of the history still had rows there.
- **Fix.** The repair now flushes an unconditional range tombstone over the block's keys before it empties the block, and copies
  the whole range. See [range-repair.md](../range-repair.md). The replacement of rows that a scrub has overruled uses the same
  clear.
- **Test.** `BlockRepairTest.AllTiersMatchModel` and `EmptiedBlockOfTombstonesRevivesNoRow`.
- **Cost.** A repair copies all rows between the block's neighbors, not only the lost ones. For a sparse block of a recent flush,
  that can be most of a server's rows.
