# With one replica down, a read of an expired or revoked snapshot timed out

- **Finder:** A model acting as tester found the second case below on real processes. The first was a recorded cost of the first fix of
  two-horizons-end-snapshot.md.
- **Symptom:** The read failed with the retryable `timeout` instead of `transaction_too_old`.
- **Cause:** The router waited for every replica if the version had any pin that was a second old, even a revoked one or one of an expired version.
  It also waited if a restarted replica, which holds its horizon for 60 s, had copied the shard after that version.
- **Fix:** A refusal says whether the pin was revoked, and whether the version is unpinned and older than the retention period. The latter counts toward
  the majority, provided that some replica's horizon has passed the version. A pin overrides that majority only if no replica reports a revocation, and the
  version was recent when the pin reached the node or has been read through it since.
- **Tests:** `ReadRouterTest.ReturnsRevocationReasonWithOneReplicaDown`, `ReturnsTransactionTooOldForSnapshotOfExpiredVersionWithOneReplicaDown`;
  `RestartReadTest.ReturnsTransactionTooOldForExpiredVersionAboveHeldHorizon`.
- **Cost:** Two new fields of `ReadReply`.
- **After restarts:** The read still timed out if both other replicas had restarted since they revoked the pin, as a model found by reading. The last revocation
  is now a local row, which joins the next write. `ReturnsRevocationReasonWithOneReplicaDown` restarts both, and fails without it. No real process was tested.
- **Open:** A restart before the next flush loses that row: `ExpectedFailureReportsRevocationAfterRestartsBeforeFlush`. The history cannot wait for that flush,
  which may need its space. The read also waits if a restarted replica has accepted a pin of the expired version:
  `ExpectedFailureReportsExpiredVersionPinnedAfterRestart`.
- **Attempt for the pin:** A replica reported a version as expired despite a pin that arrived after the retention period. That fixed the test. It was not kept:
  the same replies come for an open snapshot that only the stopped replica holds, and that read then failed for good
  (`WaitsForOnlyHolderOfVersionPinnedAfterRestart`). Only the stopped replica can tell the two cases apart. Ignoring pins in refusals alone did not fix the test.
- **Attempt for the revocation:** Writing the row at once and requesting a flush fixed the test, and broke no other shard test. It was not kept: the test's store
  saves its horizon only with a flush, whereas the real history cannot wait for it, so by reading the interval only gets shorter. It also adds a flush
  when disk space is short, which was not tested on a real store.

**Present tests.** 89658512 replaced the lists of pins by a GC watermark in the log. `ReturnsTransactionTooOldForExpiredVersionAfterRestartAndCopy`,
`ReportsRevocationAfterRestartsBeforeFlush` and `ReportsExpiredVersionPinnedAfterRestart`, which all pass.
