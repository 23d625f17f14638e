# Three drains lost a snapshot that opened at a version before their copies

**Found by** a model acting as tester (model-labelled), on real processes, with no fault.

**How it showed.** All replicas of a shard were drained. After the copies, a snapshot opened at a version about 10 s old. It failed with
`transaction_too_old` once the moves ended.

**Cause.** All three copies preceded the pin, so only the outgoing replicas held its version. A finished copy cannot take older rows, and a
move must not wait for a snapshot.

**Fix.** A move starts only if a working replica that is not outgoing reports the history of the retention period. A snapshot that opened
earlier is in the new copy, and a later one is served by that replica. Rebuilds are exempt, and so is the only working replica.

A first fix only counted the outgoing replicas. A second model acting as tester defeated it by stopping one of the three servers: a rebuild ends
without that history.

**Tests.** `LastReplicaMovesAfterFirstTargetHasFullHistory`, `LastReplicaMovesAfterRebuiltReplicaHasFullHistory` and
`StoppedReplicaDoesNotCountAsHolderOfHistory` of `ConcurrentCopyTest`.

**Cost.** Draining all replicas of a shard takes two retention periods instead of one, with or without snapshots. Such a snapshot can be
left on one replica, and is lost with it: `ExpectedFailureKeepsPastSnapshotOnTwoReplicas`.

**Attempt.** Starting a move only if all other working replicas stay and have the full history fixed that test. It was not kept. In the planner's model,
growth from 3 to 6 or 9 servers took two retention periods instead of one, and to 24 three instead of two; so did drains of two and three replicas.
The first servers of a bulk load would need disk space for that much more of it.

**Present tests.** Since 89658512 a move copies the history: `ShardReplicaTest.CopiesIncomingShardWithItsHistory`, `PinTest.CopyHoldsVersionBetweenSnapshots`.
The three tests of `ConcurrentCopyTest` remain.
