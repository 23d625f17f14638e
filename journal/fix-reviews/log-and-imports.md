# Review of the fixes to the log, imports and health

A model acting as tester wrote this page (model-labelled). It tested commit 79b5d285 on real processes, each in its own network namespace.

## What was tried

| Trial | Result |
| --- | --- |
| Transactions under random faults of three log members, with damage to running logs and `scrub` | 35 episodes, 86,388 commits, 9,025 snapshots, 9 segment repairs, no violation. One episode needed `trust` after its faults had ended. |
| The same with five members, after the two fixes of the log below | 38 episodes, 85,799 commits, 9,825 snapshots, 26 segment repairs, no violation |
| A rolling upgrade from 0.3.0 with imports, and a rollback after six segment repairs | Passed once |
| The commands, change feed and archive writer of 0.3.0 at cluster version 4 | Passed once; the archive held all 20,000 imported rows |
| Old copies that lack one commit, and then each documented way to continue | Reported in 3 of 3 runs. Keeping the history of one original needs a second `trust`, which `status` prints. |
| Every disk of six servers replaced in turn, and then a power loss | Three rounds, with no row lost |
| Links cut between nodes and table servers | Reported for a server with shards, and not for the others |
| Disks filled by rows or by another file | Deletes passed, and commits resumed |

## Finds

1. [Failed appends filled the log's disk for good](../bugs/failed-appends-fill-log-disk.md), a regression. Fixed.
2. [A repaired segment made the next start discard the whole log](../bugs/repaired-segment-leaves-gap.md). Fixed.
3. The repetition of a published import applied it twice if its first repeated part had no row. That part reserved a new job, which the others joined unchecked. Fixed by the owner of imports.
4. [Damage in an imported file was not confined before its flush](../bugs/unflushed-import-damage-erases-store.md), in 0.3.0 too. Fixed.

One run of `BlockRepairTest` aborted, because a table file was missing. The remaining files show that a compaction had deleted it while its damaged block was being emptied. That step now
succeeds if the table is gone, as the search for the damage already did. The abort did not repeat in 118 runs before that change, so no test shows the difference.

## Changed tests

| Change | Verdict |
| --- | --- |
| Nine tests call `trust_intact_tables` | Justified: the same disks can hide a moved log. They still assert the committed value, and that the election has found its intact quorum. Service without an operator is a narrower promise now. |
| The simulator's operator | Justified, but looser than necessary. It checks neither that the named member has lost its disk, nor that a copy has voted before it erases a log that reports a fork, so it could hide a false alarm. In 1,200 seeds, all 131 calls for `trust` named a member with an injected loss, and it erased no log. |
| "All but one" instead of most other servers; two new safeguards; the new schedule for the witnesses | Justified by the new rule, and as strict. The earlier schedule is kept. |
| The joint topology is held at cluster version 3 | Acceptable, since the quorum code is the same. Those tests no longer run at version 4. |
| `NodeWithUnrecordedSeedJoinsOnceSomeSeedRuns` | An inverted assertion, justified by the fix for copied IDs. The cost needs its upgrade step. |
| `RestartKeepsRecordsAfterDamageThatVerificationFinds` | Justified: it asserts that the records stay and that the damage is found. |
| The returning original, and the member that saved no later commit | Stricter. The first now also accepts a stopped member after a harmless case, which the manual states. |
| `RecoveryWaitsWhileAllOtherServersAreAbsent` stays a passing test | Justified by the equal input of the test before it. |
| The Spin model of power losses | Only its test list was read: it has a failing control for each rule, and for the earlier rule. |
| The drain of an import's replicas is an expected failure | Stricter: it asserts the promised result, and still checks the resend. |
| Damaged gzip files | Stricter: twelve cases include the earlier damage, and the prefix must stay empty. |
| The line of `scan --json` | As strict: it requires exactly one more field. |

This review changed one test itself. `NeverWritesToSegmentAfterFailedSync` now requires that the file keeps exactly its first block unchanged, because the rest is truncated.

## Leads

- Slow fetches and copied cluster IDs were only read, and not run.
- A former member with a long uncommitted suffix may report a fork falsely, if an idle cluster replaces it and then recovers from a power loss within that many records.
- `scrub` exits with 0 while log damage is unrepaired. It verifies no manifest, and no replaced records at the end of a segment.
- Intermittent sync errors leave one open file for each failure until the retention passes it.
- A `snapshot_version` of 2^62 in an input makes the cluster's own later `scan --json` output unacceptable to `import`.
