# Second review of the leader, the nodes and the log

A model acting as tester wrote this page (model-labelled). It read the changes from 779e0612 to ebf1111c, none of which it wrote, and ran unchanged programs as separate processes.
The machine was overloaded (load about 100). No run found a lost commit or a wrong answer. The health check of the earlier testers' harnesses ignored the "open snapshot" problem of `status`.

## What ran

| Run | Size | Result |
| --- | --- | --- |
| Recorded history while servers switch between 0.3.0 and this release, in both directions | 95,742 versions; 109,402 reads; 70 faults, 18 of them switches | No violation |
| The same with clients of 0.3.0 | 165,782 versions; 179,851 reads; 82 faults, 20 of them switches | No violation |
| Recorded history of this release, with the default faults | 107,524 versions; 116,539 reads; 42 faults | No violation |
| Log faults, with a random release at each restart | 24 episodes; 31,971 commits | No violation |
| Log faults of this release, at b06f8b96 | 16 episodes; 12,622 commits | No violation |
| Another run of those | 24 episodes; no final check | No leader after a power loss with an erased member, which needs `trust` (known). The tester's rebuild then broke the run |
| Three earlier scripts for forks, and three for witnesses and a shrunk log | 6 | Passed |
| Owner leases under kills, pauses and partitions, with mixed releases and without | 22 and 19 faults | No healthy lease ended, and each silent one did |
| Engines that pause for 0.6 TTL, and manual leases, with 3 of 12 clients on 0.3.0 | 283 pauses; 93 leader faults and log outages | No lease ended |
| `scrub` twice and a restart, under writes, after no fault, a kill, sync errors, or a damaged or removed log file | 58 rounds; 13,280 commits | Each ended healthy, and no commit was missing |
| Two replicas of a shard down, with one log member | 2 runs | Commits stopped at 2,048 MiB. Snapshots and an owner lease worked. Commits resumed 6.4 s after a new server started; find 6 |
| Reservations of 5 to 27 s, with up to 6,000 writers and timeouts of 1.5 to 60 s | 9 runs | No writer timed out, and cached sessions kept their order; finds 4 and 5 |
| Queues of 0.3 to 1.2 s on the links to all log members, with kills and pauses | 13 runs, one of them of 0.3.0 and two of mixed releases | Find 3. With log members of 0.3.0 the elections repeat. Once the queues had emptied, failovers took at most 0.4 s |

## Finds

| | Find | Repeated | In 0.3.0 | State at a39522a8 |
| --- | --- | --- | --- | --- |
| 1 | With log syncs of 1 s, the limit on bytes in flight grew too slowly. Of 200 simultaneous commits of 200 kB, 180 failed, and none succeeded for 20 s. With 6,000 actors, one member down and one slow, the longest commit took 18 and 22 s, against 6 and 9 s at 779e0612 | 2 of 2, for each load | No | b06f8b96 removes the limit. Rerun once: no failure, and 9 s |
| 2 | Once the lease was extended, a leader that paused for 2 s at a time renewed the extension itself, and kept its lease for the whole 40 s | 2 of 2 | No | Fixed by f3f90c83. Rerun once: commits stalled for 6 s in all |
| 3 | With round trips of 0.5 to 1.2 s to the log, winners are deposed before they serve: 10 to 13 elections in 20 s, and 14 to over 20 s without a commit | 3 of 4 | Worse: no commit for 60 s at 0.3 to 0.6 s | Open. After f3f90c83, 2 of 3 runs had gaps of 10.1 and 13.5 s |
| 4 | If a full reservation refused a session's commit, its successor overtook it, and it was aborted | 40 of 40 sessions | No | Fixed by a39522a8. Rerun: 0 of 40 |
| 5 | A client that dies with a long reservation delays the writers of its keys for all of it, here 27.5 s | 2 of 2 | 8 s | Open |
| 6 | The bound on the log counts from the start of a leader's lease, so commits resume after each election | 1 of 1 | No bound | Open |

Finds 1, 2, 4 and 6 do not show without their triggers, and find 3 does not at round trips of 0.3 to 0.6 s. Find 5 was compared only with 0.3.0.

The cause of find 3 is inferred, not traced. A winner's first heartbeat cuts its lease back to `--lease-ms`. For its first round trip it also reports a silence longer than that, so the replicas count no lapse.
Since f3f90c83, lasting congestion costs an election about every 10 s.

## Changed tests

| Test | Verdict |
| --- | --- |
| `BoundsLogWhileTwoReplicasAreDisconnected` | Justified, and as strict. With the fix, the original form retains 16,503 records, because 10,000 records of the fixture have not been trimmed yet. The new form has the same limit of 6,500, and fails with 12,043 once the fix's line is removed. Both were run. It does not cover `--log-retention-mib` or an election |
| `IgnoresFullReplicaWhileAnotherIsDown`, the three of `ReservationLimitsTest`, `LargeCommitSucceedsWithDefaultLease`, the two of `OwnerLeaseTest`, `TakeoverIsPromptWhileCommitsSaturateLeader`, `KeepsPartWhileAllItsReplicasAreDrained`, `acknowledged_import_is_restorable` | Each lost only its marker |
| `BindingsBeyondEpochGapBlockNoRecovery` | As strict. The removed assertion follows from the remaining one |
| `CompletesBesideSnapshotThatNeverCloses` | Justified. The fixture now allows a revocation after 30 s, as the command does, so this test does not check the command's own rule |
| `JointTopologyTest` | Stricter: the cases at cluster version 3 remain, one with a further assertion. The control of the safeguard now runs only at version 4 |
| The simulator's operator | Stricter: it erases or trusts only after a matching injected fault |
| `earlier_requests_do_not_supersede_drain`, `ModelCluster`, `FakeShardServer` | Additions whose defaults keep the old cases |
| The two promotion tests with an uncopied import | Justified, since `import` now waits for the copy. Their final assertions are unchanged |
| `BacklogOfCommitsWaitsOutsideLog` | Marked as an expected failure by b06f8b96, with its limit unchanged |

Only the first row was tested with its fix removed; the others were read.

## Leads

- Not run: fast clocks on real processes, a takeover on a saturated cluster, 500,000 reserved reads, `scrub` on a full disk, and `drain --force` at the bound of the log.
- The new rule for bindings was only read, and met by the random log faults. No run copied disks between interrupted recovery elections.
- A leader that is cut off from two healthy replicas of a shard should also stop at the bound of the log (by reading).
- After a log outage, a new leader still closes its connections once with "message type 36 is not valid on this connection". No effect was seen.
- No record of clients' requests was checked after the three last fixes, except the log faults at b06f8b96.
