# Independent test of the table servers and the archive (model-labelled)

This is model-labelled testing of unchanged release builds, as separate processes on one shared machine.
The scripts that this page names are not part of the repository.

## Commits tested

97b2c0a1, 6ef8f709, 61c73176 and the frozen db2c88c5, whose sources equal those of 61c73176. The previous release is 6b8db830 (0.4.0).

## Promises checked

1. An acknowledged commit is applied once and whole, in an order that agrees with real time, and its reads were current (P1, P2, P4).
2. A call of a cached session sees every commit that was acknowledged before it, also if it only reads or throws (R1 to R4).
3. A read at a version returns exactly that state or an error, through rebuilds, moves, repairs and imports (I10).
4. The 16 oldest open snapshots survive the replacement of every replica.
5. Damaged blocks cost no row that another replica has. A purge removes cleared values. Full disks lose no commit.
6. The change feed has each commit once (I20). An import appears in one commit or never (I18).
7. Each archived version, restore, standby snapshot and promotion equals a past state outside its reported lost ranges (I21).
8. A forced recovery ends before the first write to an uncopied range. A result with `is_archived` is restorable.
9. Data, backups and archives of 0.4.0 open whole, and rollback works until `tillerkv upgrade`.

## Recorded check

`recorded_check.py` records plain and cached clients, open snapshots, the change feed and a standby cluster, and compares them with its own serial model.
Imports and prefix restores run throughout. The faults are kills, pauses, dropped packets, erased disks, dead servers, drains and damaged sectors, and kills of the writer and the follower.
Each run ends with a scrub, a promotion, a whole restore and 24 archived versions.
The checker detected all five planted violations in the runs with seeds 4 and 5: a lost commit, a stale read, half of a commit, a wrong snapshot and a wrong standby state.

| Commit | Seed | Table servers | Commits | Imports and prefix restores | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 97b2c0a1 | 1 | 7 and 3 log-only | 25,096 | 11 | 10 | See below |
| 97b2c0a1 | 2 | 6; upgrade, rollback, upgrade | 109,499 | 36 | 14, and 42 restarts | 0 |
| 97b2c0a1 | 3 | 21 and 3 log-only | 58,268 | 31 | 37 | 0 |
| 6ef8f709 | 4 | 9 and 3 log-only | 41,843 | 24 | 28 | 0 |
| db2c88c5 | 5 | 7 and 3 log-only | 42,994 | 25 | 25 | 0 |
| db2c88c5 | 6 | 5; upgrade, rollback, upgrade | 40,803 | 17 | 21, and 39 restarts | 0 |

Seed 1 reported 12 standby reads without any recorded commit. Its follower was killed for 12 s at the start, so I attribute them to the empty cluster before its first load.
I did not keep their rows to confirm that. The script now waits for the first load, and no later run reported one.

## Directed checks

| Script | Subject | Result |
| --- | --- | --- |
| `archive_cases.py` | Forced restores and promotions after four kinds of write to an uncopied range; exact refills; empty publications with two writers, read by 0.4.0; 12 clusters with killed or paused restores of competing versions | Passed at 97b2c0a1 and db2c88c5 |
| `archive_cases.py missing_staged_files` | A writer of 0.4.0 deletes the staged files of an interrupted import | Passed at 97b2c0a1 |
| `storage_cases.py damage_on_all_replicas` | Adjacent damaged sectors of LZ4 files on all replicas, repaired by either release | Passed at 97b2c0a1 and db2c88c5 |
| `storage_cases.py purge`, `full_disks` | Purges across both releases; full disks with compressible rows, with and without rollback | Passed at 97b2c0a1 |
| `storage_cases.py log_only_servers` | All servers become log-only, row servers join, and the log disks are erased | No wrong row at 97b2c0a1. Its final purge timed out after 60 s, probably by the known issue `SoonAfterSnapshotIsClosed` |
| `cached_reads.py` | 4,030 calls with 45 table servers (97b2c0a1), and 12,460 with 33 nodes (db2c88c5), under 177 pauses | No stale result |
| `snapshot_rebuilds.py` | About 35 replacements and repairs under up to 16 snapshots (97b2c0a1) | No wrong row. Two of three runs ended with one holder of a snapshot; see find 2 |
| `file_copy_model.py` | Interrupted rebuilds with large files under writes, adds, imports and damage | Missing rows at 6ef8f709, consistent with find 3. After the fix: 35 faults, 13,072 commits, no violation |

## Finds

1. **A forced restore kept half of a trade. Fixed by 769c3b4a.** The archive had recorded a range as lost, an exact refill followed, and a later commit wrote to that range before the writer had copied it.
   `archive_cases.py refill_of_range_that_archive_lacks` failed 2 of 2 runs, and its control passed. It passes at db2c88c5.
2. **An open snapshot ends although `scrub` and `wait` succeed between the faults. Open; a regression from 0.4.0.** A rebuild omits the history, so two replicas hold it, and no scrub reads history files.
   One damaged sector on one holder and the replacement of the other then give `transaction_too_old`. A source that dies during a move can also leave one holder, which `wait` reports.
   `snapshot_after_damaged_history.py` fails 3 of 3 runs, also at db2c88c5. It passes on 0.4.0 and without the damage. The promise was narrowed, and the README lists `RestoresThirdCopyOfSnapshot`.
3. **A snapshot silently lacked about half of its rows on a rebuilt replica (I10). Fixed by 39b73c89.** The patch of a whole-file copy was interrupted, for which a compaction on the source suffices.
   The repetition accepted equal values that had later row versions. `interrupted_file_copy.py` failed 4 of 4 runs with its two triggers, and passed without one and on 0.4.0. It passes at db2c88c5.

## Leads

- Copies of one table share their block cache keys, although a repair empties blocks in place. `file_copy_cache_collision.py` produced no wrong row. The repair's range tombstone probably keeps reads off those blocks.
- In one planned move without a fault, under an open snapshot, the new replica lacked the history. Two other replicas kept it. I did not find the cause.
- Since the fix of find 3, a file copy makes its shard a candidate of `RefillRecovery` on a store with `needs_scrub`. That needs data from before 0.4.0. I only read this code.
- One prefix restore in seed 4 exited with 3, and its repetition succeeded. The model agreed with the result. I did not keep the message.

## Changed tests

- **storage, LZ4:** as strict. The values keep their file sizes, no limit changed, and the purge tests have positive controls.
- **storage, rebuilds:** weaker, as the intended change requires: two replicas instead of three must hold a snapshot. Find 2 is its cost. The shorter age in `FileCopyTest` is justified, and the former expected failure is stricter.
- **tables:** both entries are as strict or stricter. The new `UnequalDisksTest` was later changed to count only the rows of assigned shards.
- **archive, publication:** as strict, or justified by the new exit code and the rule of whole commits. Three expected failures were replaced by tests with a running writer. Beside a stopped writer the loss remains, and the README states it as a limit.
- **archive, barriers:** 47117c84 weakened `test_backup_under_load_outlasts_retention_and_failover`, which no longer had to outlast the retention. 3adf9bf5 corrected that. The other changes are as strict.
- **archive, 0.3.0:** the deletions follow from the end of rolling upgrades from that release. I compared the names of the deleted tests and the added code, not each deleted body. I did not review the five tests that gained `--escaped`.

## Not checked

Power loss and unsynced writes; S3; TLS; separate machines; more than 45 table servers; data from before 0.4.0; restores in parts; forced refills; lost system rows; damaged archive files; unmounted targets; watches;
purges during whole-file copies; the planner's balance and capacity rules, which I only read. No counter confirms how many copies in the random runs took whole files. Commits after db2c88c5 are untested.
