# Two replicas without their history ended a snapshot that the third could serve

- **Finder:** A model, by reading the code. It was reproduced only on the simulated runtime.
- **Symptom:** A read of an open snapshot failed with the final `transaction_too_old` while the third replica was paused or disconnected.
- **Cause:** The router took the horizons of a majority as proof of expiry. Damage, a revocation or a missed pin raises a horizon too.
- **Fix:** If the node knows a pin that preceded the expiry of its version, every replica must refuse the read, unless one reports a revocation. Other pins do
  not count, because `snapshot(version)` also pins a version that has long expired; see expired-snapshot-times-out.md.
- **Tests:** `ReadRouterTest.WaitsForPausedReplicaWhenOpenSnapshotIsBelowTwoGcWatermarks`, `WaitsForPausedReplicaWhenPastSnapshotIsBelowTwoGcWatermarks`,
  `ReturnsTransactionTooOldBelowTwoHorizonsWithNewOrReleasedPin`.
- **Cost:** If the third replica stays down, the read times out.
- **Past versions:** If a version was over 0.5 s old when its pin reached the node, a majority still decided until the first successful read. The node now sends one
  empty read ahead of such a pin, and the reply says whether the version has expired. If that read gets no reply within 1 s, the first read decides as before.
  Tests: `WaitsForPausedReplicaBeforeFirstReadOfPastSnapshot`, `ReturnsTransactionTooOldForExpiredVersionThatOnlyAnotherShardHolds`.
- **Open:** A majority decides beyond 1,024 pins on one thread of a node: `ExpectedFailureWaitsForPausedReplicaBeyondPinLimitOfNode`. An attempt kept the range
  of the further pins' versions. It fixed that test, but expired versions inside the range then waited for a stopped replica, which takes only one fault:
  `ReturnsTransactionTooOldWithOneReplicaDownBeyondPinLimitOfNode` failed. It was not kept.

**Present tests.** 89658512 replaced the lists of pins by a GC watermark in the log. `WaitsForPausedReplicaWhenOpenSnapshotIsBelowTwoGcWatermarks`,
`WaitsForPausedReplicaWhenPastSnapshotIsBelowTwoGcWatermarks`, `ReturnsTransactionTooOldBelowTwoGcWatermarksWithNewPin`,
`ReturnsTransactionTooOldForExpiredVersionAfterRestartInAnotherShard` and `WaitsForPausedReplicaBeyondPinLimitOfNode`, which all pass.
