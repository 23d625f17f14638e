# Interrupted copies dropped the versions of an open snapshot

Found by a model acting as tester (model-labelled).

- **Symptom.** After a few connection resets during each of two disk replacements, and a third replacement, the snapshot's reads
  timed out. `status` showed no problem at any time.
- **Cause.** Any four failures at one key made a copy omit the history, and so did a busy log. A copy also accepted a source
  without history while the one with it did not answer. Nothing reported the last replica with a snapshot's version, and a read
  that no replica could serve was repeated until its timeout.
- **Fix.** A copy omits the history only if the sources have offered it and then found it damaged, or not answered the first
  request for it, four times in a row over 15 s. It waits 15 s for a silent source before it accepts one with fewer versions.
  `status` and `wait` report a shard of which only one replica holds an open snapshot. A read fails with `transaction_too_old`
  once every replica has said that it lacks the version.
- **Test.** `SnapshotCopyTest.HoldsSnapshotAfterRepeatedResetsAtOneKey`, `CopiesNewestRowsIfEverySourceHasDamagedHistory`,
  `LastHistoryCopyTest.*`, `DiagnosisTest.ReportsHistoryOnOneReplica` and
  `ReadRouterTest.ReturnsTransactionTooOldWhenEveryReplicaLacksTheHistory`.
- **Cost.** A rebuild can start 15 s later if no reachable source has all versions.
