# Two damaged replicas erased their stores at once, and never returned to them

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** Each of three replicas had one damaged block, in different rows. Two erased their stores 16 ms apart. The row that was damaged on the
third stayed unreadable, although both `damaged/` directories held it.

**Cause.** Replicas took turns by name, from statuses up to 20 ms old: the higher name had not yet seen the other's damage, and the lower one did not wait
for a higher one. And nothing read `damaged/` again, so losing the source during a rebuild had the same effect.

**Fix.**

- A server publishes `is_claiming_repair`, and erases only by statuses that it requested afterwards. Of two claimants at least one sees the other, and the
  higher name withdraws.
- A rebuild that has not advanced for 10 s, while a shard has no intact replica, returns to `damaged/` and applies the log from the position stored there.
  This also covers two replicas that cannot reach each other. The unfinished rebuild may hold the only copy of the damaged rows, so it is kept, and resumed
  when every shard has an intact replica.
- Until the rebuild ends, the server's flushed index stays at that of `damaged/`, which keeps the log. It reports no shard as durable, so that no move, trim or
  erasure relies on rows that it may set aside.

Serving reads from both stores was rejected without being built: it needs a second cache, history and log stream.

**Tests.** `RepairTest`: `ReplicasTakeTurnsWhicheverFindsItsDamageFirst`, `RebuildWithoutSourceReturnsToErasedRowsAndResumesLater` and
`UnfinishedRebuildReportsNoShardAsDurable` fail at 7d41fee. `RowStoreTest.AlternatesBetweenErasedRowsAndTheirRebuild` covers the directories and crashes between their renames.

**Cost.** One more field in `ShardStatus`. During a rebuild the log grows up to its limit for an absent server, and the rebuilt shards count only once all are
complete. Each exchange of the directories discards that replica's history.

For a log that is trimmed past `damaged/`, see [rebuild-outlasts-log.md](rebuild-outlasts-log.md).
