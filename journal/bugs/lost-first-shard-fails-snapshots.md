# A lost first shard failed the stale and versioned snapshots of all keys

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** `snapshot(version=...)` and `snapshot(allow_stale=True)` failed with `range_lost`, also for intact keys.

**Cause.** The client opened such a snapshot by reading the empty key.

**Fix.** It sends a read without keys, which nodes route to a shard that is not lost.

**Tests.** `LostRangeTest.StaleAndVersionedSnapshotsReadOtherKeysWhileFirstShardIsLost`.

**Cost.** None.
