# Later writes kept damage in an imported file from being confined

- **Found by:** A model acting as tester (model-labelled), on real processes. Release 0.3.0 has it too.
- **Symptom:** One byte changed in a staged file. After the publication, a transaction cleared the range or inserted rows into it, and an earlier snapshot read the block before
  the flush. If that flush was slow, the replica erased its whole row store. No row was lost.
- **Cause:** The [earlier fix](unflushed-import-damage-erases-store.md) repeats the failed read on the newest rows, to learn the table's name. After those writes, that read no longer
  reaches the block. A flush of under 200 ms hid this, because reads keep the previous state for that long.
- **Fix:** If the repetition names no table, the store is only reopened, as after the compaction of a damaged table. A later read or scrub finds the block in its table.
- **Test:** `NeedsNoErasureIfLaterWritesHideDamageOfIngestedFile`.
- **Cost:** The damaged block stays until a read or scrub finds it. Not measured.
