# Review of the follow-up fixes to the table servers

A model acting as tester wrote this page (model-labelled). It tested commit 1a93e906 on real processes.

## What was tried

| Trial | Result |
| --- | --- |
| Transactions under random faults, with more sync errors and damage to running logs than in the [first review](log-and-imports.md) | 28 episodes, 54,144 commits, 5,662 snapshots, 100 segment repairs, no violation |
| Sync and write errors on a member during a change of the leader, the repair of many segments, and then a kill or power loss | 16 rounds, 13,040 commits, none lost; no start found damage or discarded a part of the log |
| The same at cluster version 3, with a rollback to 0.3.0 in each round | 11 rounds, 12,218 commits, 66 starts, with the same result |
| Damage in an imported file before its flush: scans in both directions, point reads, `add`, overwrites, and two files | Confined to its block, except in the find below |
| A rebuild from a lagging holder of a snapshot, with the lost server paused, and under continuous writes | Copied in 27 s and 22 s, once each |
| The repeated scrub after the upgrade | The earlier script passed once |

## Find

[Later writes kept damage in an imported file from being confined](../bugs/hidden-import-damage-erases-store.md). With delayed syncs, 6 of 7 runs erased the store, and none of 4 after the fix.

## Changed test

The change of `NeverWritesToSegmentAfterFailedSync` is justified, since the file is now truncated. It still fails if the segment is not marked as faulty, and also if one block too many is
truncated. It was slightly weaker: the truncation hid what the first recovery did with the failed frame. It now also requires that this recovery leaves the whole file unchanged, and omits that record.

## Leads

- The guard for a table that a compaction deletes during its repair was only read. `DeletedTableTest` now covers it.
- Each failed append keeps one open file until the retention passes it. The limit on open files was not tested.
- A scrub accepts the first replica that agrees, so it would confirm rows that 0.3.0 revived on one replica and then copied to a second. [Partly fixable](../bugs/copy-inherits-unscrubbed-rows.md).
- While a range stays disputed after the upgrade, every later background scrub of that server runs at full speed.
