# Three quick disk replacements lost the retained versions

- **Finder:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** With a trimmed log, three disks were replaced in turn with `wait` in between. A version that was 5 s old failed with `transaction_too_old`.
- **Cause:** A copy holds only the newest rows and the open snapshots. `wait` and readiness do not consider which replicas have the full history.
- **Attempt:** `status` reported a problem while two replicas of a shard lacked the full history. In one run, the three replacements then took 62 s, which is
  past the version's retention. It was not kept: after any two rebuilds, `wait` then takes up to `--version-retention`, and fails with a shorter `--timeout`
  although every row has three replicas. Copying the history itself was not built; see pins.md.
- **Test:** `DiagnosisTest.ExpectedFailureReportsHistoryOnOneReplica`. The runbook names the interval.

**Present tests.** Since 89658512 an empty replica copies the history: `FileCopyTest.CopiesRowsOnceWithHistoryAndLeavesNoStagedFile`,
`PinTest.SnapshotsSurviveRebuildOfEveryReplica`. A replica that returns after a gap in the log does so
[if no two others hold it](catch-up-leaves-history-on-one-replica.md).
