# Short snapshots kept a rebuild from advancing

- **Finder:** The promise check on 41 machines. A model acting as tester reproduced it on one.
- **Symptom:** A rebuild beside many short snapshots slowed as it went, and stored several times its rows as overwritten versions.
- **Cause:** Each chunk was read again at the 16 oldest pins, and short snapshots always supplied 16. Each of those added an entry to the row of past
  ranges, which every chunk rewrites.
- **Fix:** A copy holds only the snapshots that precede its start (`CopyStarts`), so that set only shrinks. A later snapshot was missing from the
  first chunks anyway.
- **Tests:** `SnapshotCopyTest.ShortSnapshotsCostNoReadsWhileOtherShardsChange` and `ShortSnapshotsCostNoReadsInCopyOfManyShards`.
- **Cost:** A snapshot that opens during a rebuild is missing from all of its shards, not only from those in flight; see
  snapshot-opened-during-copy.md.
