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
| 3 | 2895148 (8e1ffac) | About 700 acknowledged versions were lost; a shard replica's assertion failed 10 s later. | The membership had moved from {1, 2, 3} to {0, 3, 4}. Table 1 had a damaged log and table 2 an old one, both for seconds, while they followed the live cluster. After a power loss, table 3 got an old disk, and a new node elected itself from the three. | 9281cc5: an unverified replica that sees a newer committed topology without itself records that it has lost state. |
| 4 | 3033096 (0373038) | No election succeeded after the faults. | The fix of bug 3 assumed that a new member holds the record that made it a learner. A learner was promoted while it lagged, lost power, and marked its intact log as lost. With one erased member, only two of four disks counted as intact. | 5c305b8: a learner is exempt, and is promoted only once it holds that record. |

After bug 2, this journal said that no fix could be complete, because a new node that reaches only the old servers sees
exactly a power loss. That is true only of servers that have heard nothing since their disks went back. In bug 3 they had
heard of every later topology, and discarded that knowledge. One old disk among the current members was then enough to
lose data, long after the other faults. What remains needs a majority of an earlier membership on old disks that have not
reached the current members since. The fault injector can still produce that; it was not restricted.

## Errors of the harness

- Cluster creation waited for each replica to accept `InitializeRequest`. A leader can write the first record to the last
  replica before the request arrives, which is correct.
- The final read used the workload's random timeout, which could be shorter than a scan of 200 kB in 100-byte replies.
- A scripted rebuild cut the power of a second log member while one was destroyed. The cluster then rightly waited for an
  operator. See the review below.
- The scripted fencing test passed without `read_only_confirmation`: the old leader learned of its successor from another
  node and forwarded the request. It now hears only from the unfenced replica.
- Seed 2716379 (8e1ffac) erased all three replicas of a shard within 45 ms. Two were targets of a move, and the record that
  made them replicas was not yet committed, so the injector counted them as caught up. Since 9402b0a, a target must hold
  its copy to count. The same predicate ends each run, so that check became stricter.

## Review of three test changes

These verdicts are model-labelled, by a reviewer who did not write the changes.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| The final read has its own timeout (c44eac5) | Yes | Yes, in what it promises: the deadline of 60 s and the audit are unchanged |
| The rebuild scenario kills processes (9223bd8) | Yes, for one victim of four | No; replaced in 9402b0a |
| Partitions spare a host's connections to itself (c44eac5) | Yes | Stricter |

**Final read.** Seed 152 at 34de318 looked like a livelock: 106 shard moves, and no finished read in 60 s. The frames show
something else. The scan advanced by one or two rows per 5 ms round trip through about 100 shards, and started again each
time that its 187 ms expired. No read could have finished. A looser timeout might hide slow reads, so they were timed: in
15,623 seeds, the slowest attempt took 783 ms, 308 took over 200 ms, and one had to be repeated, after a replica refused its
version as too old.

The moves were an effect of the endless scan: with this seed's tiny load threshold, the balancer followed each sample of the
load. They end with the load: in the same seeds, the topology was constant at most 15.7 s after the clients had closed.
Following single samples was a weakness all the same, and b2d60e9 smooths the load.

**Rebuild.** With power cuts restored, only the victim `copy_source` fails. One log member is destroyed and a second is
unverified, so the cluster must wait. But the change also stopped testing lost unsynced writes during a rebuild, for every
victim. Now only log members and the learner are spared, and only while the destroyed server is a member. A second scenario
destroys a server that holds only shards, and cuts the power of every victim. Both pass, with four timing seeds.

**Loopback.** Before 34de318, a node reached its own leader by a function call, which no partition cut either. With the change
reverted, 3,000 seeds and the scenarios pass, so it hides no failure there. But the fencing scenario then passes *without*
`read_only_confirmation`: an isolated leader gets no requests, and so cannot give a stale answer.

## Runs

| Commit | Seeds | Failures |
| --- | --- | --- |
| Just before 9223bd8 | 1 to 60,000 | 1 (bug 2) |
| 91cf883 | 56,784 from 100,001 | None |
| 34de318 | Several thousand from 1,000,001; stopped | 8 timeouts of the final read, whose own timeout a merge had removed |
| c44eac5 | 93,079 from 1,000,001 | None |
| 8e1ffac | 2,000,001 to 3,000,000 | 2: bug 3, and the injector's error in seed 2716379 |
| 0373038 | 3,000,001 to 3,040,000 | 1 (bug 4) |

The probes of the last run:

```
probe                                           executions       seeds
append_fenced                                      2520865      284072
append_refused                                     1013381      146831
chunk_installed                                    6367543      307387
chunk_installed_with_replay                         836191      175165
client_cache_evicted                              83164529      677061
client_cache_missed                               52783557      999999
client_defers_to_hot_key_queue                      103814       44985
client_leaves_unhealthy_node                        141293       68518
client_reports_unknown_outcome                     6489531      895118
client_reruns_at_confirmed_version                 1729591      555337
client_resends_after_connection_loss              19462030      674931
client_resends_after_refusal                       4036348      219044
commit_advanced_by_read                            2358671      569997
commit_resent_by_node                              6947451      598088
commits_throttled                                  4607874       51514
conflict_chain_too_long                                  2           2
conflict_check_of_old_snapshot                        1359         330
conflict_history_exceeds_budget                   17228409      499181
copy_abandoned                                       49663       17278
copy_cancelled                                       51977       20961
discarded_run_overflowed                            212440       98974
election_heard_all_replicas                        2052868      999999
election_refused_old_logs                             4086        2138
fault_add_server                                    134261      134261
fault_advance_clock                                 559516      152200
fault_block_links                                   611179      156375
fault_corrupt_rows                                  305778      149381
fault_cut_cluster_power                            1908372      371823
fault_cut_power                                    1981992      370711
fault_degrade_network                               602080      156031
fault_delay_records                                1983311      369399
fault_drain_server                                  616201      156542
fault_erase_disk                                   1025581      348708
fault_fail_disk_calls                               602753      156528
fault_fill_disk                                     613213      157150
fault_flip_log_bits                                 389345      149163
fault_intercept_messages                           1979576      369871
fault_isolate_machine                               608713      156457
fault_kill_node                                    1549498      359681
fault_kill_table                                    521624      151734
fault_move_quorum                                  1978544      369949
fault_pause_process                                1697092      357333
fault_replace_log_member                           1976422      368782
fault_reset_connections                            1983753      369417
fault_restore_old_disk                              203538       85464
fault_roll_back_disk                               1985305      370107
fault_skew_clock                                    611879      156951
fault_slow_disk                                    1983620      369472
fault_split_network                                 605287      156233
fault_stall_disk                                    605599      156389
fault_stall_loop                                    552733      151876
fault_stall_row_writes                              608554      156277
fault_terminate_node                                526843      152725
fault_triggered_by_message                         4512269      858050
follower_source_stalled                            3788356      711671
grant_refused                                       910512      180813
handover                                            289706      126420
held_commit_expired                                8023406      670227
log_append_failed                                   117640       75331
log_damage_found                                    208668      108732
log_fetch_for_lagging_replica                     10394824      827337
log_manifest_slot_invalid                             7562        6978
log_manifest_write_failed                           176100       88879
log_member_added                                    422142      218406
log_member_removed                                  402539      206334
log_member_replaced_for_drain                        86610       64211
log_member_replaced_when_dead                        43156       34703
log_read_corruption                                 413383       44463
log_read_from_disk                               433913763      715218
log_recovery_found_damage                           207103      108639
log_recovery_found_old_disk                         573510      339556
log_replacement_canceled                              3085        2985
log_reset_to_base                                   907282      342174
log_segment_without_spare                         20243071      999999
log_suffix_replaced                                 214512      142581
log_torn_frame_block                                  5042        2323
log_trimmed                                       16296329      712068
log_write_failed                                    284607      127178
outcome_found_in_overflow_row                       358104      204907
overflow_row_read                                   417098      223791
read_connection_lost                              12060932      689434
read_hedged                                       16907597      875815
read_refused                                       4639774      343066
read_replica_recovered                            23262073      953524
recheck_failed                                        1059        1048
recheck_lost_voter                                   74744       65372
request_deduplicated                              36486748      996036
route_through_relay                                 110841       62070
server_added                                        137597      133460
server_retired                                       64563       46846
session_fenced                                     2570800      656585
shard_flush_out_of_space                            230159       79148
shard_log_gap                                       729693      315985
shard_merge                                           6803        1904
shard_move_canceled                                  21419        7693
shard_move_for_balance                              414947       73868
shard_range_dropped                                2848152      734436
shard_read_before_copy                              636038      101631
shard_read_revoked                                    3249        2956
shard_replica_moved                                 312343       51022
shard_replica_rebuilt                                57329       15093
shard_split_by_load                                    420         404
shard_split_by_size                                1112567      365773
shard_store_erased                                  244121      147591
shard_store_failed                                  566505      223544
shard_waiting_read_expired                          540060      114590
snapshot_below_conflict_floor                     11813925      612537
takeover_by_standby                                1322097      617127
takeover_without_standby                           2274078      999999
transaction_start_delayed                          3131075      150768
trim_past_lagging_server                           2412737      278047
undecided_sequence_aborted                         3586382      835120
verification_by_catch_up                           1902871      631338
```
