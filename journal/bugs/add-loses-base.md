# A point read returned a row's newest adds without the value below them

**Found by** a model acting as tester (model-labelled), on real processes, with no fault.

**How it showed.** After a `clear_range` over more than 64 flushed rows, or after a shard moved away and back, `get` returned 8 bytes with the sum of
a row's newest adds: 1 in place of 1,002. A read-modify-write then made that permanent.

**Cause.** A read that is in progress at the start of a merge holds a RocksDB snapshot, so the merge keeps a delta and its base as two entries.
RocksDB 7.8.3 can end an output file between them, and writes an older range tombstone into both files. `Version::Get` stops after the first file
with a covering range tombstone, although the base in the next file is newer than that tombstone.

**Fix.**

- Only the store's partitioner ends a merge's files, and only between different keys.
- Stored files may be split already. When it opens, the store lists the keys that two adjacent files share, and reads those through an iterator,
  which visits both files. Rewriting the files at the open was rejected: it needs free space, and a store on a full disk opens read-only.

**Tests.** All three fail at 7d41fee.

| Test | Shows |
| --- | --- |
| `SplitKeyTest.CompactionKeepsDeltaAndBaseInOneFile` | The smallest case |
| `SplitKeyTest.ReadsKeysThatEarlierReleaseSplitOverTwoFiles` | The files that the first test left at 7d41fee, before and after further flushes and merges |
| `OpenReadsDifferentialTest` | Random writes while reads stay open across flushes and merges; 2 of its 4 seeds failed |

To check that iterators and merges handle split files, the last test ran with the old size limit and with every point read sent through an iterator: 60 of 60 seeds passed.

**Cost.** No change of format. At most one key for each file is read without the Bloom filters.

**Not repairable.** A wrong value that a transaction wrote back, or that a scan carried into a backup or to a new replica, cannot be told from a right one.
