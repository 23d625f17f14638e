# Deterministic simulation

## Problem

The promises depend on orders of events that real processes produce too rarely to test, and cannot replay. The code
keeps I/O and clocks behind interfaces, so the production code can run from a seed. The open question was how to
simulate *blocking* calls in one thread: the log storage and the row store block their own threads.

## Blocking calls

| Option | Result |
| --- | --- |
| Execute the call at once and delay the loop's later output | Not built. Atomics and mutexes shared between loops would show an effect before its time, and a crash could not interrupt a call sequence. |
| Run the scheduler recursively inside the call | Not built. Nested calls must return in reverse order, so one 60 s stall would hold every earlier caller. |
| One fiber per loop (Boost.Context) | Chosen. The context switch is about 1% of the profile. A crash unwinds the blocked stack with an exception. |

With fibers, a mutex that is held across a blocking call would deadlock the single thread, so the linker wraps
`pthread_mutex_lock` and a contended lock blocks only its loop.

## Cost

The target was 30 ms of CPU per seed. It was missed: a seed takes 45 to 60 ms on a machine whose 32 cores were
oversubscribed about twice, for about 2.1 simulated seconds, 23,000 events and 100 commits. The profile is flat: `memmove`
10%, the allocator 17% (before linking jemalloc), the event heap 3%. Shorter runs would meet the target and test less.

## How strong the faults are

The first fault mix passed 16,000 seeds in a row after bug 1 below. That said little, so the safeguard switches served as
the measure: how many seeds does it take to notice a missing rule? The second mix adds seeds with frequent election
faults only, bursts of faults, a quorum that moves to another node, appends that lag while heartbeats pass, and a disk
that rolls back a few milliseconds.

| Disabled safeguard | First mix (73432ac) | Second mix (17693ff) |
| --- | --- | --- |
| `verify_all_replicas` | Within 77 seeds | Within 44 |
| `sync` | Not in 171 | Within 34 |
| `read_only_confirmation` | Not in 139 | Within 95 |
| `verify_marker` | Not in 121 | Within 280 |
| `verify_epoch_start` | Not in 129 | Within 430 |
| `verify_confirmation` | Not in 170 | Within 491 |
| `figure_8` | Not in 102 | Not in 783 |
| `voter_recheck` | Not in 115 | Not in 814 |
| `verify_whole_log` | Not in 166 | Not in 956 |

The searches were limited by time, and those of the first mix were shorter, so only the first three rows show a gain.
The other ten safeguards were each detected within 40 seeds. These nine have scripted schedules, so that CI does not
depend on luck. Bug 2 appeared only with the second mix.

`verify_whole_log` is needed for another reason than expected. The expected hazard was an acknowledgement from before
the restart, but the leader discards a replica's progress when its connection closes, so it never counts one later. The
schedule that does fail has a new leader whose `epoch_start` is not committed: its commit index says nothing yet about
earlier epochs, so "the committed prefix" would verify an old disk with nearly no records.

## Bugs found

Seeds replay only on the commit that is named.

| | Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- | --- |
| 1 | 107, 156, 322, 488, 750 and others, about 1% (just before ee3cb72) | After a log member was replaced, a shard replica never caught up, or a new leader's replay timed out again and again. | A removed replica never receives its removal. It kept reporting itself as a member with records beyond its commit index, so followers preferred it to the real members, which had trimmed those records. | 73432ac: membership comes from the newest committed topology. |
| 2 | 8356 (just before 9223bd8) | Two different records committed at one index. | The membership had moved from tables {0, 1, 2} to {2, 3, 4}. Tables 0 and 1 had old disks and, being no members, never caught up. Table 2 then got an old disk too. The three were all of the first membership, so the rule for a power loss of all replicas elected a leader from their logs. | 91cf883: that rule does not apply to logs that end before a commit that the candidate knows of. |

The fix of bug 2 is not complete, and none can be. A newly started node that reaches only those three servers sees
exactly what it would have seen after a power loss at the time of their disks. The limit is therefore: no majority of
*any earlier* membership may run on old or empty disks. Stopping a replaced server for good avoids it.

## Errors of the harness

- Cluster creation waited for each replica to accept `InitializeRequest`. A leader can write the first record to the last
  replica before the request arrives, which is correct.
- The final read used the workload's random timeout, which could be shorter than a scan of 200 kB in 100-byte replies.
- A scripted rebuild cut the power of a second log member while one was destroyed. The cluster then rightly waited for an
  operator. The test now kills the process instead.
- The scripted fencing test passed without `read_only_confirmation`: the old leader learned of its successor from another
  node and forwarded the request. It now hears only from the unfenced replica.

## Runs

| Commit | Seeds | Failures |
| --- | --- | --- |
| Just before 9223bd8 | 1 to 60,000 | 1 (bug 2) |
| 91cf883 | 56,784 from 100,001 | None |
| 34de318 | Several thousand from 1,000,001; stopped | 8 timeouts of the final read, whose own timeout a merge had removed |
| c44eac5 | 93,079 from 1,000,001 | None |

The goal of 1,000,000 seeds is not met; it needs about 14 CPU hours. The probes of the last run:

```
probe                                           executions       seeds
append_fenced                                       233228       26364
append_refused                                       94651       13849
chunk_installed                                     603966       28817
chunk_installed_with_replay                          82773       16449
client_cache_evicted                              10775525       64352
client_cache_missed                                5644297       93079
client_defers_to_hot_key_queue                       10418        4331
client_leaves_unhealthy_node                         13150        6331
client_reports_unknown_outcome                      602890       83243
client_reruns_at_confirmed_version                  160891       51401
client_resends_after_connection_loss               1844808       63142
client_resends_after_refusal                        384374       20461
commit_advanced_by_read                             223648       53151
commit_resent_by_node                               649112       55490
commits_throttled                                   462186        4847
conflict_chain_too_long                                  1           1
conflict_check_of_old_snapshot                         149          37
conflict_history_exceeds_budget                    1589095       46470
copy_abandoned                                        5431        1648
copy_cancelled                                        5903        2144
discarded_run_overflowed                             19685        8996
election_heard_all_replicas                         192218       93079
election_refused_old_logs                              370         190
fault_add_server                                     12422       12422
fault_advance_clock                                  51159       13999
fault_block_links                                    58011       14705
fault_corrupt_rows                                   28656       13983
fault_cut_cluster_power                             180899       34846
fault_cut_power                                     186740       34582
fault_degrade_network                                57092       14495
fault_delay_records                                 186091       34424
fault_drain_server                                   57689       14505
fault_erase_disk                                     95604       32538
fault_fail_disk_calls                                57280       14590
fault_fill_disk                                      56432       14587
fault_flip_log_bits                                  35872       13643
fault_intercept_messages                            184613       34606
fault_isolate_machine                                57056       14460
fault_kill_node                                     144846       33682
fault_kill_table                                     47964       13960
fault_move_quorum                                   185485       34471
fault_pause_process                                 157415       33282
fault_replace_log_member                            188218       34707
fault_reset_connections                             186407       34562
fault_restore_old_disk                               18330        7868
fault_roll_back_disk                                189093       34689
fault_skew_clock                                     58746       14612
fault_slow_disk                                     187828       34516
fault_split_network                                  56338       14582
fault_stall_disk                                     55448       14493
fault_stall_loop                                     53172       14349
fault_stall_row_writes                               58095       14689
fault_terminate_node                                 47744       14144
fault_triggered_by_message                          421529       79949
follower_source_stalled                             351693       66202
grant_refused                                        85340       16817
handover                                             26525       11672
held_commit_expired                                 755939       62167
log_append_failed                                    11109        6962
log_damage_found                                     19244       10005
log_fetch_for_lagging_replica                       980582       77050
log_manifest_slot_invalid                              713         673
log_manifest_write_failed                            16662        8265
log_member_added                                     39661       20325
log_member_removed                                   37804       19202
log_member_replaced_for_drain                         8008        5898
log_member_replaced_when_dead                         3992        3203
log_read_corruption                                  39263        4183
log_read_from_disk                                40694538       66519
log_recovery_found_damage                            19097       10000
log_recovery_found_old_disk                          53249       31482
log_replacement_canceled                               289         281
log_reset_to_base                                    85341       31881
log_segment_without_spare                          1903267       93079
log_suffix_replaced                                  19686       13128
log_torn_frame_block                                   501         211
log_trimmed                                        1506326       66233
log_write_failed                                     26986       11823
outcome_found_in_overflow_row                        33548       19139
overflow_row_read                                    38972       20827
read_connection_lost                               1133574       64397
read_hedged                                        1636750       82085
read_refused                                        453651       32323
read_replica_recovered                             2185106       88851
recheck_failed                                          93          92
recheck_lost_voter                                    6978        6153
request_deduplicated                               3335102       92679
route_through_relay                                  10082        5611
server_added                                         12752       12351
server_retired                                        5950        4310
session_fenced                                      254289       61296
shard_log_gap                                        69644       29744
shard_merge                                            687         165
shard_move_canceled                                   2684         772
shard_move_for_balance                               38867        6737
shard_range_dropped                                 267118       68350
shard_read_before_copy                               64734        9528
shard_read_revoked                                     311         286
shard_replica_moved                                  30133        4658
shard_replica_rebuilt                                 6631        1493
shard_split_by_load                                     51          49
shard_split_by_size                                 103852       33816
shard_store_erased                                   22791       13806
shard_store_failed                                   65546       24024
shard_waiting_read_expired                           59223       11531
snapshot_below_conflict_floor                      1119581       56904
takeover_by_standby                                 123330       57342
takeover_without_standby                            212568       93079
transaction_start_delayed                           295754       13878
trim_past_lagging_server                            226859       25957
undecided_sequence_aborted                          341259       77891
verification_by_catch_up                            178655       58707
```
