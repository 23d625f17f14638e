# Review of the fixes of archives, restores and standby clusters

This review is model-labelled. Its model wrote none of the reviewed fixes. It tested a30b7f80 on real processes, and then fixed its own finds.

## What was tried

A script took random steps on a cluster, its archive and a standby cluster, and compared them with a model of the rows at each version. Four runs of 100 s preceded the fixes
below, and three of 150 s followed them. Two of the seven alternated between the writers and followers of 0.3.0 and the present ones.

| Steps | Count |
| --- | --- |
| Commits, including imports and prefix restores | 3,682 |
| Imports | 286 |
| Deletions of an archive file | up to 78 |
| Trims of the log while the writer was away | 33 |
| Restarts of all servers, most without their restart markers | 35 |
| Clock steps of -3,600 to 20 s, and unmounted targets | 33 and 17 |
| Lost ranges, each refilled | 2 |
| Compared scans by version, and by time | 1,985 and 418 |
| Promotions and full restores | 7 each |

No compared row differed. Followers of 0.3.0 exited three times at a missing file, as that release does.
Two more runs of 100 s, which the table omits, also passed: one with a cluster of 0.3.0, and one that overwrote bytes of files before it deleted them.
Two runs of six restarts each, nine of them with `trust` on older disks, joined no histories, and no refill accepted an abandoned archive.

## Finds

Each came from reading the code, was shown by a script, and passed without its trigger. All are fixed.

- [One missing log file blocked restores, refills and a follower](../bugs/missing-log-file-blocks-other-restores.md). The random steps also met this.
- [A standby's refill needed a missing row file](../bugs/standby-refill-needs-missing-file.md).
- [`--time` included later commits](../bugs/clock-behind-on-idle-cluster-selects-later-commits.md). Release 0.3.0 does too.
- [An uncopied import was misreported](../bugs/uncopied-import-is-misreported.md). The verification of 0.3.0 did not accept such a version.

A test then showed that [a refill accepted an early backup of any cluster](../bugs/refill-accepts-early-backup-of-another-cluster.md), which is also fixed.

## Changed tests

| Change | Verdict |
| --- | --- |
| The archive's fixture, `archive_test.cpp` and the simulated archiver use new signatures. | As strict. The fixture supplies the expiry time itself, so only the tests of clocks cover its computation. |
| The property test uses `is_import_gap`. | As strict: it is equal to `is_import` without damage. |
| `wait_for_version` reads the intervals of `--verify-only`. | Stricter, since it also checks every file. |
| `ErasedServersRetireAndRestOfClusterDrainsAndTrimsAfterRefill` | Justified: the earlier trimming lost the commits of a refill. It checks both sides. |
| `ReadsAndWatchesOfRefilledRangeFailAtEarlierVersion` expects `transaction_too_old`. | Justified, and wider: it adds ranges, watches and a read of another key. |
| `test_rest_of_a_cluster_with_a_lost_range_is_backed_up_and_restored` passes `--force`. | Stricter: it first requires the refusal, and keeps all comparisons. |
| `MutationOverlayTest` adds imports to its odd seeds. | Stricter: 750 seeds remain without imports, against 500. |

## Leads

- Four leads were confirmed and fixed later: [versions with a lost range](../bugs/verification-lists-versions-with-lost-range.md),
  [a gap that 0.3.0 closes](../bugs/earlier-writer-closes-gap-without-copy.md), [marks on intact files](../bugs/brief-unmount-marks-intact-files.md),
  and [an unmarked missing file](../bugs/unmarked-missing-log-file-blocks-refill.md).
- Not tried: S3, `--part`, lost outcomes and sessions, and concurrent clients.
