# A cluster that an earlier release had restored still reported lost commits as committed

Found by a model acting as tester (model-labelled).

- **Symptom.** As in [the original bug](bug-restore-reuses-session-sequences.md), also for sessions opened after the upgrade:
  `get_outcome` of a lost commit first failed with `invalid_argument`, and then said "committed".
- **Cause.** Only `restore` stored a sequence floor.
- **Fix.** If a complete restore has no floor, the leader derives one from the cluster's instance ID and the backup's ID.
- **Test.** `PartialRestoreTest.RestoreWithoutSequenceFloorReusesNoSessionSequence`.
- **Cost.** None; nothing is stored.

**No fix is possible** for a sequence that was reused before the upgrade. Two commits then have the same client ID and sequence, which
are all that `get_outcome` receives. The same request must yield "committed" for one and "not committed" for the other.
`ResolverTest.SequenceReusedBeforeUpgradeIsNotCommitted` is expected to fail.
