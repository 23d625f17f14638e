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
| 5 | 5101687 (5c305b8) | No election succeeded after a power loss, with two of three members intact. | The membership had just moved from {0, 1, 2} to {0, 2, 3}. Table 0 lagged, and the logs of tables 1 and 2 were lost. No log that the nodes could reach named table 3, so none connected to it. | d3b64ce: after a pre-vote that fails with a member's state lost, a node connects to all running table servers. |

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

These verdicts are model-labelled, by a model that did not write the changes.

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
| 5c305b8 | 945,597: the first 23,037 to 66,526 from each of 4,000,001, 4,100,001, ..., 5,900,001, limited by time | 1 (bug 5) |
| d3b64ce | 104,359 from 7,000,001 | None |
| 6e3b6cc | 16,789 from 8,000,001 | None |

The run at 5c305b8 never reached the probes of watches, of full queues (`leader_queue_full`, `read_router_overloaded`,
`shard_waiting_reads_full`), or `conflict_chain_too_long`, `conflict_merge_cancelled`, `read_version_discovered` and
`server_address_changed`. The others:

```
probe                                           executions       seeds
append_fenced                                      2389706      267562
append_refused                                      964911      138902
chunk_installed                                    6115091      291848
chunk_installed_with_replay                         783687      165466
client_cache_evicted                              77940963      640636
client_cache_missed                               49324827      945597
client_defers_to_hot_key_queue                       67608       33485
client_leaves_unhealthy_node                        132250       64133
client_reports_unknown_outcome                     6087161      845482
client_reruns_at_confirmed_version                 1588183      521325
client_resends_after_connection_loss              18451469      637856
client_resends_after_refusal                       3816226      206645
commit_advanced_by_read                            2226695      538519
commit_held_by_reservation                          274860       70491
commit_resent_by_node                              6557795      565267
commits_throttled                                  4606424       48897
conflict_check_of_old_snapshot                        1148         284
conflict_history_exceeds_budget                   16176452      472273
copy_abandoned                                       45120       16265
copy_cancelled                                       49140       20113
discarded_run_overflowed                            197417       91882
election_heard_all_replicas                        1938515      945597
election_refused_old_logs                             3899        2038
fault_add_server                                    126589      126589
fault_advance_clock                                 524597      143165
fault_block_links                                   568987      147258
fault_corrupt_rows                                  288270      141680
fault_cut_cluster_power                            1796254      351723
fault_cut_power                                    1862014      350093
fault_degrade_network                               573481      148126
fault_delay_records                                1883057      349109
fault_drain_server                                  577359      147654
fault_erase_disk                                    968762      329548
fault_fail_disk_calls                               571056      148211
fault_fill_disk                                     572877      147728
fault_flip_log_bits                                 363757      140692
fault_intercept_messages                           1872909      350129
fault_isolate_machine                               570913      147929
fault_kill_node                                    1471223      339932
fault_kill_table                                    491624      143299
fault_move_quorum                                  1858895      349444
fault_pause_process                                1607940      337104
fault_replace_log_member                           1889298      349877
fault_reset_connections                            1871928      349522
fault_restore_old_disk                              189483       80792
fault_roll_back_disk                               1882798      350264
fault_skew_clock                                    577745      148253
fault_slow_disk                                    1876244      350092
fault_split_network                                 571303      148171
fault_stall_disk                                    574526      148001
fault_stall_loop                                    523039      143144
fault_stall_row_writes                              576720      148446
fault_terminate_node                                496264      144059
fault_triggered_by_message                         4258219      811371
follower_source_stalled                            3584132      673147
grant_refused                                       860267      171291
handover                                            272162      119065
held_commit_expired                                7482044      631234
log_append_failed                                   110381       70556
log_damage_found                                    194986      102404
log_fetch_for_lagging_replica                      9841732      782686
log_found_obsolete                                   82774       53848
log_manifest_slot_invalid                             7367        6723
log_manifest_write_failed                           166562       83738
log_member_added                                    400437      206998
log_member_removed                                  381903      195573
log_member_replaced_for_drain                        81765       60421
log_member_replaced_when_dead                        40144       32410
log_read_corruption                                 388679       42020
log_read_from_disk                               408842834      676039
log_recovery_found_damage                           193555      102319
log_recovery_found_old_disk                         540605      321271
log_replacement_canceled                              2999        2877
log_reset_to_base                                   859536      324447
log_segment_without_spare                         19017956      945597
log_suffix_replaced                                 203641      135039
log_torn_frame_block                                  5000        2233
log_trimmed                                       15493698      673072
log_write_failed                                    266926      119657
outcome_found_in_overflow_row                       337516      193146
overflow_row_read                                   395777      211166
plan_outdated                                         2964        2865
range_reserved                                      365058      144946
read_connection_lost                              11235750      651184
read_hedged                                       15714106      828527
read_refused                                       4309945      325680
read_replica_recovered                            21982623      901799
recheck_failed                                         998         988
recheck_lost_voter                                   70428       61705
request_deduplicated                              34437116      941849
route_through_relay                                 104978       58632
server_added                                        129979      125882
server_retired                                       61249       44414
session_fenced                                     2480032      620299
shard_flush_out_of_space                            214836       74030
shard_log_gap                                       688612      298943
shard_merge                                           6713        1941
shard_move_canceled                                  20299        7402
shard_move_for_balance                              403142       70088
shard_range_dropped                                2704764      695349
shard_read_before_copy                              584069       96368
shard_read_revoked                                    2999        2744
shard_replica_moved                                 311369       49501
shard_replica_rebuilt                                56362       15548
shard_split_by_load                                    404         387
shard_split_by_size                                1057974      345613
shard_store_erased                                  230230      140108
shard_store_failed                                  532467      211625
shard_waiting_read_expired                          506048      106410
snapshot_below_conflict_floor                     10839920      577596
takeover_by_standby                                1249218      582819
takeover_without_standby                           2147793      945597
transaction_start_delayed                          6521664      249194
trim_past_lagging_server                           2272088      263095
undecided_sequence_aborted                         3383534      790180
verification_by_catch_up                           1800201      597300
```

## Seeds of commit 30215d6

At commit 30215d6, none of these seeds failed:

| Mode | First seed | Seeds |
| --- | --- | --- |
| Default | 47000000 | 15,382 |
| `--actors` | 48000000 | 10,825 |
| `--wrong-suspicions` | 49000000 | 15,309 |
