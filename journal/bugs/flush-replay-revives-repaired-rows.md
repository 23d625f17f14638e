# A replay of the flushes after a repair brought deleted rows back

Found by a model acting as tester (model-labelled).

- **Symptom.** A replica that had repaired a block, and then lost its manifest and the mirror, held deleted rows at its newest
  version.
- **Cause.** A flush omits the tombstones of rows that it cannot see, and the emptied block showed none. The replay put such
  flushes on top of an older, intact file.
- **Fix.** The repair now flushes an unconditional range tombstone over the block's keys before it empties the block, and copies
  the whole range. See [range-repair.md](../range-repair.md).
- **Test.** `BlockRepairTest.AllTiersMatchModel`, which ends with a replay.
- **Cost.** A flush before each repair, and the copy of the whole range. Not measured.
