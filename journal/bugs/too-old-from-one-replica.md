# One replica's horizon ended a read that the others could serve

- **Finder:** A model acting as tester, on real processes.
- **Symptom:** One replica had lost its history, and the other two paused for 2 s. A read of an open snapshot failed with the final
  `transaction_too_old`.
- **Cause:** The router accepted one such refusal after 1 s of silence, or at once if the others were disconnected.
- **Fix:** The error is final only if every replica refuses, or if the version is below the horizons of a majority. A copy also counts a replica
  without the rows as refusing; it used to wait 4 s for each such snapshot and shard.
- **Tests:** `ReadRouterTest.WaitsForPausedReplicasWhenVersionIsBelowOneHorizon`, `TimesOutWithoutOtherReplicasWhenVersionIsBelowOneHorizon`,
  `CopyDoesNotWaitForHistoryOfReplicaWithoutTheRows`.
- **Cost:** With two of three replicas down, a read of an expired version times out. See also two-horizons-end-snapshot.md.

**Present tests.** 89658512 replaced the lists of pins by a GC watermark in the log. `WaitsForPausedReplicasWhenOneLacksVersion`,
`TimesOutWithoutOtherReplicasWhenOneLacksVersion`, `PinTest.UnreadableSnapshotDoesNotBlockCopy`.
