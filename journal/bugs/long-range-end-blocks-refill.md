# `restore --lost-shards` failed if the range's end was much longer than its begin

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** With keys of 111 bytes, the refill of the first shard always failed with `the span ... is invalid`.

**Cause.** The importer shortened the span's end, and then clamped it to the range's end, which exceeded the leader's limit for spans.

**Fix.** The importer shortens the end after clamping it. A span affects only the placement, so the fix also works with servers of 0.3.0.

**Tests.** `LostRangeTest.ImportAcceptsEveryShardBoundAsBoundAndSampleKey`.

**Cost.** None.
