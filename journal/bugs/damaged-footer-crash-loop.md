# A damaged footer in level 0 crashed the server at every start

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** With a range tombstone in the next newer table, the first scan aborted. It was a regression of opening a store with
  a damaged table.
- **Cause:** RocksDB 7.8.3 reuses one variable for the tombstone iterators of level 0, and a table that does not open leaves it
  unchanged. The source of `Version::AddIteratorsForLevel` confirms this.
- **Fix:** A wrapper of `TableCache::NewIterator` clears the variable first.
- **Test:** `test_replica_with_damaged_level0_footer_is_rebuilt`.
- **Cost:** None.
