# Review of the servers' fixes through c43b1383

A model that wrote none of these changes read them and tested them on real processes (model-labelled). The control was d84e89ae. The machine was overloaded, and each case ran once unless a count is given.

## Find

The replay of a refill in parts (943b3573) was a regression: a rollback of all replicas to 0.3.0 during the replay left the shard unreadable for good, in 2 of 2 runs.
The control and a rollback after the replay passed. With [the fix](../bugs/refill-recovery-has-limits.md) (7ff02acc), all rows were right in 3 of 3 runs.

## What passed

| Commits | Cases |
| --- | --- |
| Reservations (cd7e272e) | Living, killed and paused owners on each node, with clients and a leader of 0.3.0. Writers waited 0.2 s for a killed owner and 2.2 s for a paused one, unless its node ran 0.3.0 |
| The log's bound (e1bc39e8) | Three elections added nothing to its 2 GiB, twice. Reads worked, and commits resumed after a rebuild and after a full restart |
| Deleted clients (170f3131) | The script that showed the bug |
| Refill recovery (943b3573, 7ff02acc) | Kills during the replay, steady load, one slow log disk, and ordinary repairs during an upgrade. 1.15 GB of writes took 19 s; another run was still replaying at its timeout of 40 s |
| Purge (4c080658) | With and without `--end-snapshots`, beside a snapshot, a backup, an archive writer and a kill of the leader |
| Held moves (880cffe0) | The script that showed the bug. Drains beside short snapshots were no slower |
| The bound on appends (d75a358f) | Syncs of 0.1 to 1 s took up to 16% longer than on the control, and 1 MB commits to servers of 0.3.0 took 5.9 s against 4.2 s. On links of 10 Mbit/s, the longest gap was 1.2 s against 15.6 s, and leaders still changed. No commit failed |

Only read: disk bindings (7bbd59ab), the handover rule (c5458946), a new leader's first batch (25c025aa), and the identity of removed damage (943b3573).

## Changed tests

The simulator and unit tests were read, not run.

| Test | Verdict |
| --- | --- |
| `test_purge_ends_snapshot_that_never_closes`, `test_purge_does_not_end_backup` | As strict, for the new flag. With the new test of a purge without it, they passed three times on one core; that one passed six more times |
| `ReservationLimitsTest`, `BacklogOfCommitsWaitsOutsideLog` | The same limits. The tests of held commits must now keep the owner's connection open |
| `ElectionKeepsBoundOfLog` | The same limit. It copies the recorded values itself, and two new tests cover that path |
| `LogBoundTest`, `PurgeTest` | New parameters with the earlier defaults |
| The zone test of old versions (921667e3) | The same assertions, on the present replica. If the shard moves, it no longer covers the returned one |

## Leads

- A refill's replay ends only when its own log stream has reached the applied index, and the copy of that shard waits for it. A distant log source under steady load might prevent that. This machine has no `netem`.
- A node releases a token when the connection of an earlier grant closes, even if another node has received a later grant. That should cost one attempt.
- Reservations through a relay, and the bound on appends with full log disks, were not tested.
