# Review of the final fixes, 177ef088 to ba1b6b57

A model acting as tester wrote this page (model-labelled). It wrote none of the changes, and ran unchanged programs as separate processes.
The load average was 80 to 160, so no run checked latency. The runs used fd1bdfd7, except those for ba1b6b57, which changes only commands.

## Changes

| Commit | What ran | Result |
| --- | --- | --- |
| 0f280653, staged parts | 16 imports beside a killed leader, half of them in a restored cluster, each restored at its exact version. An abort and a repetition. Promotions after an import | No repetition applied twice. One regression, below |
| 7bab0707, promotion | The follower and `promote` of the real 0.3.0, in five cases | Only `--force` after an election is refused, and this release's then works |
| d85a5780, last report | 15 stops: idle, under load, with a killed leader, with paused nodes, and on a cluster of 0.3.0 | Each exit with 0 had the last commit. They took under 1 s, or 10 s with paused nodes |
| 6112e99e, held moves | Its author's script. Two drains and a rebuild after a restart of all table servers | The snapshot survived. The moves took 2, 4 and 22 s |
| ba1b6b57 | A restore and a follower after aborted imports in both clusters. A cluster that clients have used | Both work, and the used cluster is still refused |
| 177ef088, uvloop | Only its test | Passed |

## Finds

- A regression of 0f280653: [an aborted import blocked a restore](../bugs/aborted-import-blocks-restore.md). The case passes on ba1b6b57.
- Two leads of [an earlier review](archives-third-round.md) reproduced in 3 of 3 runs, and not in their controls:
  [a killed repetition of a restore blocks commits](../bugs/killed-repetition-of-restore-blocks-commits.md), and [an import into the original cluster reuses versions](../bugs/import-into-original-reuses-versions.md). Both are open.

## Recorded histories

These used the checkers of earlier testers.

| Run | Commits | Faults | Result |
| --- | --- | --- | --- |
| All request types, with a standby cluster | 76,160 | 46 | No violation |
| All request types on ext4, with each of 28 kinds of fault | 190,800 | 85 | No violation |
| The serial checker on ext4 | 63,193 | 56 | No violation. It detected 10 of 10 planted ones |
| Lost shards, power losses and a failing standby cluster | 58,164 | 38 | No lost commit or wrong read, but the three reports below |

- A power loss came while two servers were still being drained with `--force`. The cluster had no leader until `trust`, which is the known issue of two absent servers.
- A writer that got SIGTERM before it had opened its archive exited with 3, twice. It said so.
- One `get_outcome` gave `outcome_discarded`, for a commit 0.3 s before that power loss. The record was not kept, so the cause is not proven. The checker's client asks again when its own acknowledgement fails, which explains it.
  In 44,433 further unknown outcomes across 35 power losses, that error came 16 times, always after such an acknowledgement. No outcome was wrong.

## Changed tests

| Change | Verdict |
| --- | --- |
| A test server's identity includes its start time; the wait for a pause ignores ended threads | As strict |
| `test_gaps_start_new_intervals`, `test_deletion_frees_full_row_disks`, the poll of competing consumers, the replayed status request | As strict |
| `test_replacing_three_disks_in_turn_keeps_every_row` | The same assertions on a lighter workload. Its copy holds no long history and lasts about 3.5 s, so a gate that returns only slightly early is easier to miss |
| `test_zones.py`, deleted and restored; the model cluster's new fields; 24 shards of row tests; one removed marker | Unchanged assertions |

The five tests in the second and third rows passed once each. Five new or unmarked Python tests passed 10 times, and 5 times on one core. The two of d2a8dfe1 passed 4 times.
The four of ba1b6b57 had their expected results in 6 runs, and in 2 on one core. The C++ tests were only read.

## Leads left

- `test_import_succeeds_if_the_writer_completes_the_copy_after_sigterm` needs the copy to end within the writer's fixed 10 s.
- By reading, ba1b6b57 lets a consumed input apply again if its prefix and the system rows are lost together. Its page states that cost; the known issues do not.
- A promotion at exactly an import's version, a rolling upgrade and TLS were not run.
