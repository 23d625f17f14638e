# Three drains lost a snapshot that opened at a version before their copies

**Found by** a model acting as tester (model-labelled), on real processes, with no fault.

**How it showed.** All replicas of a shard were drained. After the copies, a snapshot opened at a version about 10 s old. It failed with
`transaction_too_old` once the moves ended.

**Cause.** All three copies preceded the pin, so only the outgoing replicas held its version. A finished copy cannot take older rows, and a
move must not wait for a snapshot.

**Fix.** No move starts while two replicas of the shard are outgoing; rebuilds are exempt. The third copy thus starts when a target has the
history of the retention period. A snapshot that opened earlier is in that copy, and a later one is served by that target.

**Test.** `ConcurrentCopyTest.LastReplicaMovesAfterFirstTargetHasFullHistory`.

**Cost.** Draining all replicas of a shard takes two retention periods instead of one, with or without snapshots. Such a snapshot can be
left on one replica.
