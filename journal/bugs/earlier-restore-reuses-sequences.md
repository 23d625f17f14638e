# A cluster that an earlier release had restored still reported lost commits as committed

Found by a model acting as tester (model-labelled).

- **Symptom.** As in [the original bug](restore-reuses-session-sequences.md), also for sessions opened after the upgrade:
  `get_outcome` of a lost commit first failed with `invalid_argument`, and then said "committed".
- **Cause.** Only `restore` stored a sequence floor.
- **Fix.** If a complete restore has no floor, the leader derives one from the cluster's instance ID and the backup's ID.
- **Test.** `PartialRestoreTest.RestoreWithoutSequenceFloorReusesNoSessionSequence`.
- **Cost.** None; nothing is stored.

**No fix is possible** for a sequence that was reused before the upgrade. In both runs below, an earlier release restores a backup, a
session of client ID x commits under sequence s, the cluster is upgraded, and a new process calls `get_outcome(x, s)`.

| Run | The original cluster, after the backup | The caller means | Correct answer |
| --- | --- | --- | --- |
| 1 | Commits nothing | The commit in the restored cluster | Committed |
| 2 | Commits (x, s) | That lost commit | Not committed |

The leader has the same rows and the same request in both. P4 promises that a client can always learn whether a commit landed, and that no
outcome expires before it is acknowledged. So run 1 permits neither another answer nor an error, and run 2 gets "committed" too. A further
argument, such as the instance ID, would not help, since callers of the earlier release saved only x and s.
`ResolverTest.SequenceReusedBeforeUpgradeIsNotCommitted` is expected to fail.

**Present tests.** `SequenceReusedBeforeUpgradeHasOutcomeOfLaterCommit` records the wrong answer, which is not fixed.
