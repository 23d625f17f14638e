# Second review of the fixes to archives, restores, imports and purge

A model acting as tester wrote this page (model-labelled). It tested the fixes from d827cd50 to 663d5f12 on real processes, on a heavily loaded machine.
Most trials ran at commit f9ce13f2, those marked with * at ebf1111c, and the retests at af574d05.

## What was tried

| Trial | Result |
| --- | --- |
| Imports beside two writers, under kills and pauses of leaders, nodes, table servers and writers. Each success was read from both archives at once | 469 imports, 25 faults. Four imports were not archived; see find 2 |
| Two followers across seven nested, uncopied imports, with atomic additions and a kill of a follower or node. Either a forced promotion, or an interrupted one and the writer's return | 8 runs, and 3 at af574d05. The standby equalled the original outside its lost ranges, and the writer's return left none |
| Drains or disk replacements of all replicas between and during the parts of an import. Each drained server was killed at once | 5 runs; all 30,000 rows were right |
| Imports in two parts under kills, pauses and erased disks* | 2 runs, 43 imports, 50 faults; no command failed, and all rows were right |
| Concurrent imports, prefix restores and aborts of nested prefixes, with restarts* | 239 publications; each was reported, with the right rows |
| Random operator commands against a model: with mixed releases, and with deleted archive files* | 2 runs, 33,910 commits, 222 compared scans; no violation |
| Repeated purges with a timeout of 20 s beside a slow backup with restarts of nodes, an import's copy, a writer's first copy and a prefix restore. A search of the files after purges* | One run each; every job completed, and no purged value remained. See find 6 |
| Servers, writer and commands of 0.3.0 or this release, in four combinations, through an import, a backup, restores and a promotion | One command failed; see find 7. In an earlier run, three of four purges timed out after 60 s, presumably on the pin of the backup just before |

## Finds

They were reported to the owner of that code. Unless a retest is named, this page does not say which are fixed since.

1. **`promote --force` deleted correct rows of the standby**, in 4 of 4 runs, if the original was lost while its writer copied a refill or a prefix restore. After a restore that changed one row, none of the
   prefix's 1,000 rows was left. The crossing of a gap introduced it. The retest passed; such a promotion now gives up the later commits, as 0.3.0 did.
2. **An import succeeded before a healthy writer had copied it**, in 5 of 5 runs, if the leader was paused for 11 s at the publication and kept its lease. The pause counted as the writer's silence. The retest passed.
3. **An import succeeds unarchived if its writer is away for 12 s during the copy**, in 4 of 4 runs at af574d05. The writer returned and archived a later commit, and the loss of the cluster then cost all
   imported rows. Commit be3643f3 introduced it: before, the command waited for a writer that had seen its commit.
4. **A plain restore still completed an old version** after a follower had taken over its interrupted load, in 3 of 3 runs, and lacked 100 archived commits. The retest passed.
5. **Beside a writer whose target hangs, an import ignored its `--timeout`**, in 2 of 2 runs. With an unmounted target it succeeded unarchived, in 2 of 2 runs. In the retest the hang had become such a success too,
   which the manual now describes.
6. **A purge ends a running backup by the program of 0.3.0**, in 2 of 2 runs, although the manual said that it waits for backups. It also revokes the versions of a new writer's first copy, which then repeats a part of it.
7. **A cluster of 0.3.0 refuses the second `--part` of this release's restore** if the archive has grown since the first, in 2 of 2 runs. Its leader does not record that the version was the default.

## Changed tests

These verdicts come from reading the changes.

| Change | Verdict |
| --- | --- |
| Two tests of a promotion after an uncopied import kill `import` after its publication | Justified: the command now waits for the copy. Their assertions are unchanged, and the wait for the follower's report adds a condition. |
| `PurgeTest` allows revocation after 30 s | Justified: it mirrors the command, and `WaitsForOpenSnapshot` is unchanged. The promise on open snapshots is narrower for it, and the fixture does not run the command's own policy, which two tests on real processes cover. |
| `test_reload_advances_version_before_its_rows_appear` reads an old version | Stricter: it no longer depends on when it first sees the row. |
| `test_repeated_import_does_not_report_success_for_its_lost_range` has another set-up | As strict: it still repeats an import after the loss of one of its shards. |
| `test_import_fails_after_its_commit_if_the_running_writer_cannot_copy_it` requires exit code 3 | Stricter. |
| `test_rest_of_a_cluster_with_a_lost_range_is_backed_up_and_restored` checks `lost_intervals` too | Stricter. |
| `MemoryTarget` has the hook `is_mounted`, and `RowFaults` a new field | No assertion changed. |
| The test of a drain through a node with an old topology also runs without a commit index | Stricter: the earlier case is kept. |
| Four other expected failures lost their markers: the acknowledged import, the snapshot that never closes, the hanging disk and the drained replicas | Their workloads and conditions are unchanged. |
| The new `test_import_succeeds_if_the_writer_archives_no_commits`, at af574d05 | Its case of a writer that is killed during the copy requires the success behind find 3. |

## Leads

- A follower or a `promote` of 0.3.0 does not know the skipped ranges. After an interrupted crossing, it should continue or promote without naming them. That is from reading.
- A backup that is paused or cut off for over 20 s loses its protection from a purge, although its pin lasts 60 s. That is from reading.
- Not tried: S3, TLS roles, a writer that starts with full log disks, a purge beside a rebuild, a full disk of a new replica of staged files, and a standby's lost shard during a crossing.
