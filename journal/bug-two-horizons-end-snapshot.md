# Two replicas without their history ended a snapshot that the third could serve

- **Finder:** A model, by reading the code. It was reproduced only on the simulated runtime.
- **Symptom:** A read of an open snapshot failed with the final `transaction_too_old` while the third replica was paused or disconnected.
- **Cause:** The router took the horizons of a majority as proof of expiry. Damage, a revocation or a missed pin raises a horizon too.
- **Fix:** If the node has known a pin of the version for a second when the read starts, every replica must refuse it. A newer pin does not count,
  because `snapshot(version)` also pins a version that has long expired, and its first read should say so with one replica down.
- **Tests:** `ReadRouterTest.WaitsForPausedReplicaWhenOpenSnapshotIsBelowTwoHorizons`, `ReturnsTransactionTooOldBelowTwoHorizonsWithNewOrReleasedPin`.
- **Cost:** With one replica down, later reads of an expired or revoked snapshot time out.
- **Limit:** A majority still decides in the first second after a client changes its node, and beyond 1,024 pins on one thread of a node.
