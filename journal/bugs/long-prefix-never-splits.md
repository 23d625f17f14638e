# Keys with a common prefix above 256 bytes never split by size

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A shard whose keys shared such a prefix grew past its size limit.

**Cause.** `find_split_key` built the key one byte at a time, and gave up after 256.

**Fix.** After 24 bytes, each step also copies from a row the longest prefix that still contains the middle of the range.

**Test.** `RowStoreTest.SplitsRangeWhoseKeysShareLongPrefix`, which fails at 7d41fee.

**Cost.** Those steps read one row each.
