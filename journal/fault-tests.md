# Faults on real processes, and fuzzing

The simulator replaces the row store, the sockets and the file system. `tests/cluster` and `tests/fuzz` cover what that
hides. Most defects below are in one of those three parts.

## What they found

| Test | Defect | Fix |
| --- | --- | --- |
| Full tmpfs; a failed `write` | The table server aborted. Debian builds RocksDB with assertions, and one forbids using a file after a failed write. Its info log does so at every opening on a full disk, and a single failed write under load had the same effect. With three full disks, all three servers would crash at every start. | RocksDB logs through the server's logger, and its files report a failed write only from `Sync` and `Close` (`rocks_environment.h`) |
| `row_files_fuzzer`, after about 260 runs | A wrong answer: with a truncated manifest, a history checkpoint opened in an earlier state without an error, and a row at an old version read as absent. | A checkpoint must hold the generation in its name; otherwise it is `corruption`, and the replica is rebuilt |
| Full tmpfs, by reading the code | A replica that could not reopen its store served no reads. | See below |
| Full tmpfs | Commits continued into preallocated log segments while no replica could flush, and would then be throttled without an error that names the cause. | `out_of_space` while most replicas of a shard are full |
| Extreme fields | One grant or append with epoch 2^64 - 1 was promised, which leaves no epoch for a later election. | Above 2^62 an epoch may grow by 2^20 at most |
| Another cluster's directory, by reading the code | Only the log named its owner. With an empty or separate `--log-dir`, a server would serve another cluster's rows. | The rows directory names its owner too |
| Oversized frame | The connection closed without a reason. | `close_reason` with `too_large` |
| `shard_fuzzer` | The `row_count` of a peer's reply sized an allocation of 4 GiB. | Bounded by the size of the rows |
| `tillerkv chaos --failovers 1000 --seed 3118795743` at 72ad173 | The run failed after 548 failovers, although P1 to P5 held: it waited 60 s for a new epoch while the leader kept committing. A resumed leader could report the role `leader` with its successor's epoch, which makes the run pause the wrong node. The logs fit that cause, and `ResumedLeaderNeverReportsItselfAsLeaderOfNewEpoch` reproduces the wrong status. | A leader reports the epoch of its own lease (ca0c78d); the same seed then passed |

## Reads on a full disk

The newest rows are in write buffers. The first design reopened the store after every error, which discards them.

| Option | Result |
| --- | --- |
| Reopen after each failed flush, read-only if necessary | Not built. Each reopening replays the log up to the next failed flush, so a replica with more than 16 MiB unflushed never reaches the newest version. |
| Retry the flush in place | Not built. It needs every step of a flush, and RocksDB's recovery from a background error, to be repeatable. |
| Stop flushing, keep applying in memory, reopen once 4 MiB are free | Chosen. A failed flush looks to readers like one that never ends, which they already tolerate. A store that cannot open for writing opens read-only in the same state. |

## Test design

- The full disks are tmpfs mounts in a private user and mount namespace. The test is skipped where that is not
  permitted, and before Linux 6.6, whose tmpfs refuses `O_DIRECT`.
- libfaketime 0.9.10 cannot be preloaded into the binary: its initialization and that of the statically linked jemalloc
  call each other. `fault_shim.cpp` steps the wall clock instead.
- A wrong guess: a replica with damaged history files was expected to fail the read. It erases its rows, applies its own
  log again and returns the right value.
- `wire_fuzzer` starts a simulated cluster for each input, which limits it to about 10 inputs/s of up to 48 messages.
  It requires progress only after client messages: a process with a server's authority can stop a cluster by design.
- clang-tidy ran all static analyzer checks, because its list did not begin with `-*`; that took up to 47 s a file.

## Changed tests

A model that did not write these two changes reviewed their diffs. Both tests are as strict as before.

- `BoundsScanOverTombstones` disables the empty-range cache (74b2621). Its rows and assertions are unchanged, and all four
  scans still meet the tombstones. `DeletedRowsTest` asserts the same bound with the default cache, in both directions,
  before and after a flush.
- `test_status_and_metrics_explain_throttling` replaces `rows` with a file on one server and `rows/history` on another; it
  used to replace `rows` on both. Its assertions and timeouts are unchanged. 0450036 dropped the original fault, because
  the server exited on it; 5d5bef1 restored it after the server was fixed.

## Measured

All on a shared 32-core machine with a load average of 70 to 130.

| Run | Result |
| --- | --- |
| `pytest tests/cluster -n 8` | 38 tests pass in 44 s |
| `wire_fuzzer`, 14 core-minutes | About 6,000 inputs, no finding |
| `log_recovery_fuzzer`, `log_record_fuzzer`, `client_record_fuzzer`, 100 s each | No finding |
| `row_files_fuzzer` after its fix, linked with the release libraries | 3,093 inputs, no finding |

## Review of three later test changes

These verdicts are model-labelled. A model that did not write the changes read the diffs, and ran no tests.

- **9402b0a: the old tests were wrong; the new ones are as strict or stricter.** The injector counted an erased move
  target as caught up, so it could erase all three replicas of a shard, which is outside the fault model. It now injects
  fewer row losses during moves, and the same predicate makes the final catch-up check stricter. The rebuild scenarios keep
  their assertions and timeout, and restore power loss, except for log members and the learner while the destroyed server
  is a member. No defect is hidden.
- **9281cc5: the old test was not wrong; the new one is as strict.** `OldDisksOfEarlierMembershipElectNoLeader` keeps its
  faults, timing and assertion. It also postpones `LogNotice` frames to table servers, so that the new safeguard cannot
  mask a missing `known_commit_point`. A new scenario covers `obsolete_log`, and each must fail without its safeguard.
  No defect is hidden, but the fix is partial: a majority of an earlier membership on old disks can still lose commits if
  it has not reached the current members since. The commit widens the exclusion in `docs/guarantees.md` from all such
  servers to a majority.
- **2174ac5: the old test was right for the old policy; the new one is weaker from 25 to 100 ms.** The 2 s assertion moved
  from 60 ms to 120 ms, and 60 ms is now asserted at 29 s and 30 s. The tests are as precise as before, but accept a leader
  with that latency for 28 s longer. This is a documented policy change with no effect on safety, not a hidden defect.
  Its gain is not isolated: the run with 9 handovers began with 8 busy loops on each table machine, and the run with none
  had 2. No test checks the 100 ms threshold itself.

## Review of the test changes after 9446ae9

These verdicts are model-labelled. A model that did not write the changes read the diffs. No test or check of 9446ae9 was removed,
and only the one in the last row became weaker.

| Change | Verdict |
| --- | --- |
| `test_full_disks_refuse_commits_and_keep_serving_reads`, `create_server`, the leader's unit tests | As strict. Only set-up code and types moved. |
| `test_drain_is_refused_until_another_server_can_take_over` | Stricter: it also cancels a drain. That step first depended on timing; since 0517f1e a stalled log sync holds the drain open. |
| The two tests of deferred socket writes were removed (fd44d0a) | They left with that design. The socket code is again that of 9446ae9. |
| The simulator's new options, `fault_drain_server_briefly`, `complete_client_cache`; `lose-table` in `chaos` | Stricter. They change what each seed runs, and every safeguard test must still find its failure. |
| The conflict index's oracle tests run with three executors | Stricter. The long history and the memory bound no longer run without an executor, but an irregular or stalled one reaches the same merges on the caller's thread. |
| `DifferentialTest` draws half of its key sets from one prefix | As strict, and reaches shared cache segments. |
| `ModelCluster` reports 1 PiB of free space, not 2 MiB | As strict. The planner now checks that a copy fits, and the old value was smaller than the shards. A new test covers that check. |
| `ConvergesAfterRandomFaultsAndOperations` also cancels drains | As strict in its assertions. Fewer of its drains finish. |
| `PauseOfLimitingReplicaRemovesLimit` waits for the first limit, not for 5 s (3893d00) | As strict. It still asserts that the paused replica set the limit. |
| `RefillTransfersSeveralMebibytesPerRoundTrip` sets the catch-up window to the whole window (3893d00) | As strict for the refill stream. It no longer describes the defaults, whose window starts at 512 KiB. |
| `LeaderKeepsLeaseWhileItsOwnAppendsDelayItsPings` (8b4d57f) | Stricter. The queue is longer, and the lower threshold is 82% of the slower link; the old one was 78%. |
| `ReportsSizeLoadAndSplitKeys` accepts three load split keys, not one (e99adab) | **Weaker.** The sampler now selects mutations, not whole commits, so the old result was no longer certain. `ReportsExactLoadSplitKeyFromLargeSample` restores the exact assertion, with ten times the samples. |

## Promise checks on 16 machines

These checks are model-labelled. Each was run by a model that wrote none of the system. Both used 6 table machines (8 vCPUs),
5 node machines with two nodes each (6 vCPUs) and 5 load machines (4 or 6 vCPUs). The VMs' traffic passes through tunnels, and their
processors can differ by a factor of 2. The load was 17 `tillerkv chaos record` processes with separate keys, and `tillerkv bench --sessions
--snapshot-rate 200 --long-transactions 10` at 2,000 commits/s. An unmodified `tillerkv chaos check` checked each history by itself.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Commit; duration | cd11b73; 430 s | 837d762; 330 s |
| Recorded commits | 23,023,343 | 18,466,935 |
| Unknown outcomes, all resolved | 104,193 | 83,903 |
| Recorded commits/s before the total power loss | 56,000 | 58,600; 65,300 in the first 145 s, 55,900 over the whole run |
| Shard splits; moves | 8; 34 | 24; 76 |
| P1 to P4 | Held | Held |
| P5 | **Violated** in 5 of 17 histories | Held in all 17 |
| Longest commit outage of one recorder | 7,055 ms | 5,251 ms |
| Slowest snapshot read during partitions | 14.5 s | 12.5 s |
| `bench` | Verified; 1,673 of 84,988 snapshot reads failed | Verified; 1,019 of 64,941 snapshot reads failed |
| Five corrupted copies of a history, one for each promise | Rejected | Rejected, each for its own promise only |

### Faults

| Second of run 2 | Faults |
| --- | --- |
| 12 to 104 | A table server added. The leader killed, paused, terminated, and killed with its standbys. A standby killed and paused. Two table servers killed, one paused. |
| 106 to 136 | Power loss of each node machine in turn, then of a log replica that was cut off first |
| 149 to 169 | Each node machine cut off from all other servers for 4 s, but not from the clients |
| 172 to 209 | A log replica's directory erased; its rebuild lasted until about 198. The leader killed and paused. From 186, each node machine for 4 s could send to no table server but the erased one. |
| 214 to 252 | A drain of a log member. The leader killed and paused, a table server paused, a log replica cut off for 10 s. |
| 256 to 290 | Each node machine cut off from everything for 4 s. A log majority cut off for 4 s. The leader killed. |
| 300 | Power loss of all 11 server machines; restart at 302.5 |

Run 2 shortens run 1's schedule to fit the remaining machine time. Run 1's list of partitions and power losses was not saved, so it was
reconstructed from the logs, and the sides of the partitions may differ. Run 2 isolates each node machine for 4 s instead of about 11 s,
and omits the power loss of the added server. Its drain replaced the log member, but 19 of 23 shards remained at the end; run 1's finished.
A second recording on run 1's cluster ended early and has no verdict.

### P5 violations of run 1

| Violation | Cause | State |
| --- | --- | --- |
| Five snapshot reads of versions at most 3 s old returned `transaction_too_old`. | The erased server was rebuilding, and one-way partitions cut the node off from the other replicas. The read router made the rebuilt replica's refusal final after 1 s. | Fixed in c05e760. In run 2 the partitions overlapped the rebuild for about 12 s. None of its 2.7 million leaderless snapshots returned that error; three timed out across the total power loss. Five failures in run 1 make this weak evidence; the unit test is the direct one. |
| One recorder completed no write and no snapshot read for 2,029 ms, 12 s after the restart from the total power loss. | The row caches were preloading. A reproduction on one machine showed readers that did not return to their event loop for seconds. | Fixed in 379cb12 ([cold-start.md](cold-start.md)); it did not recur after the two total power losses of [run 3](#promise-check-on-21-machines). Run 2, before the fix, stayed within the check, but recovered as slowly as run 1: below 5,000 commits/s for about 9 s, the full rate after 20 s, and up to 6.0 s for snapshot reads that began 7 to 12 s after the restart. |

### Other findings

- **Short call timeouts moved 80% of the load to the slowest node** before run 1. The probable cause is that
  `RequestDispatcher::handle_error_reply` reports a node as unhealthy for a `timeout` reply. The recorder patch avoided it. Fixed in c00c168, like the next finding ([node-selection.md](node-selection.md)).
- **A node that was cut off from the table servers delayed its clients' snapshot reads**, in both runs. The recorders' timeout is 15 s, so
  theirs succeeded. That of `bench` is 5 s, which probably explains its failed reads, together with the power loss. It records neither their
  errors nor their times.
- **The simulator never runs the P5 part of the history check**: it does not set `checks_availability`. No seed could therefore fail on the
  first violation. `docs/guarantees.md` claimed that it did, and is corrected.

### Recorder patch

The recorders, but not the servers or the checker, were built with two uncommitted changes:

- `run_record` takes the table servers to observe from an environment variable. One recorder follows the logs, so only its history checks P3.
  That covers the cluster's one log: 256,502 checks over 21 epochs in run 2.
- Another variable makes `draw_commit_timeout` always return the full timeout. Twelve recorders, with 92% of the commits, set it.
  The other five keep the short timeouts that leave outcomes unknown.

`--observe-tables` (ede6c1b) replaces the first change, and c00c168 removes the reason for the second.

### Not checked

- Real-time order between machines within their clock offsets, which reached about 100 ms. The recorders' versions were compared in
  intervals of 20 ms: beyond 100 to 140 ms neither run has an inversion, and the smaller ones fit a constant offset for each machine.
  No version was acknowledged twice.
- Clock steps, slow or full disks, packet loss, a destroyed machine, TLS, backups, watches and the language bindings.
- Run 2 ran once, so it does not exclude a rare violation. Neither check has a simulator result.

### Tests of c05e760 and 837d762

No test became weaker. The model of run 2 read the diffs and did not run these tests.

- `WaitsForSlowReplicaWhenAnotherLacksTheHistory` moved its set-up into a function, with the same version, replicas and delays. Two
  `ASSERT`s became `EXPECT`s, which still fail the test.
- Three tests are new: a read waits 5 s for unreachable replicas, a read fails when the only replica lacks the version, and held blind
  writes do not delay the first read of a transaction. The second has one replica, so no new test covers several that all lack the version.
- By the code, `transaction_too_old` from a restarted replica, for a version below its horizon, is still final after 1 s of silence
  from the others. Neither run showed that case.

## Promise check on 21 machines

This check, run 3, is model-labelled. A model that wrote none of the system ran it once, at commit 18c2e1c. Servers, recorders and checker were the
same unmodified binary, so every recorder used short commit timeouts. The VMs had 8 vCPUs each: 6 table machines (`--write-buffer-mib 64`), 5 node
machines with two nodes each, 9 load machines and one for `bench` and the log observers. Their traffic passes through tunnels, and their processors can
differ by a factor of 2. `bench` ran as in runs 1 and 2. A warm-up of 40 s without faults came first; it passed its check and is not counted below.

```sh
tillerkv chaos record --run NAME --duration 600 --rate 5100 --players 36000 --threads 2 --observe-tables none ...  # 18 of these
tillerkv chaos record --run NAME --duration 600 --rate 700 --players 2000 --observe-tables t0,t1,t2,t3,t4 ...      # and one from 26 s for t5
```

| Promise | Checks | Result | Corruption that the checker rejected, for this promise only |
| --- | --- | --- | --- |
| P1; reads at a version during splits and moves | 104,056,858 | Held | A row removed from the final read |
| P2 | 91,849,759 | Held | A strict snapshot made 1 s stale |
| P3 | 234,262, over 30 epochs and all 4 servers that held the log | Held, also with both observers' files merged | One bit of a record's hash |
| P4; fenced sessions; no expiry of outcomes | 59,246,722 | Held | `get_outcome` denies an acknowledged commit |
| P5 | 6,376,362 | Held | A gap of 11 s; separately, one failed snapshot read |

The 20 histories hold 40,051,352 commits and 2,416,421 unknown outcomes, all resolved. The mean is 66,700 commits/s over the 600 s, and 76,200 over the
first 100 s. No server exited by itself. `bench` verified its data after 1,190,604 commits. The simulator passed 20,000 seeds from 730,000,001.

### Faults of run 3

Up to second 388 this is run 1's schedule, with its partitions reconstructed from its logs, plus clock steps.

| Second | Faults |
| --- | --- |
| 12 to 104 | A table server added. The leader killed, paused for 12 s, terminated, and killed with its standbys. A standby killed and paused. Two table servers killed, one paused. |
| 28, 65, 244, 258 | The clock of every server machine stepped by 1 hour or 1 day, neighbors in opposite directions, and back |
| 112 to 145 | Power loss of each node machine in turn, then of a log replica that was cut off first |
| 160 to 182 | Each node machine cut off from all other servers for 4.5 s, but not from the clients |
| 184 to 236 | A log replica's directory erased. The leader killed and paused. From 214, just after the rebuild, each node machine for 4.5 s could send to no table server but that one. |
| 238 to 285 | A drain of a log member, which finished at 421. The leader killed and paused, a table server paused, a log replica cut off for 13 s. |
| 294 to 351 | Each node machine cut off from everything for 11.5 s |
| 353 to 388 | Power loss of the added server, by then a log replica. A log majority cut off for 4.5 s. The leader killed. |
| 394 to 421 | Another log replica's directory erased, and the same one-way partitions, all during its rebuild |
| 440 to 480 | 2% packet loss on all server machines for 15 s, then a log replica's disk limited to 20 operations/s for 15 s. The leader killed during each. |
| 506, 554 | Power loss of all 11 server machines; restart 3 s later |

### Recovery and latency

| | Run 2 | Run 3 |
| --- | --- | --- |
| Restart after a total power loss to the full rate | 20 s | 9 s and 8 s to 60,000 commits/s; 9 s both times to 70,000 |
| Slowest snapshot read that began about 7 to 12 s after that restart | 6.0 s | 1.4 s; 1.9 s |
| Slowest one that began 2 s or more after it | | 3.2 s; 2.3 s |
| Slowest one that began during the downtime | Three timed out at 15 s | 11.8 s; 11.3 s |
| Slowest snapshot read during partitions | 12.5 s | 5.3 s |
| Longest commit outage of one recorder | 5,251 ms | 5,144 ms, with the log majority cut off |
| Failed snapshot reads of `bench` | 1,019 of 64,941 | 1,573 of 118,828 |

By kind of partition, the slowest snapshot read took 5.3 s with one-way partitions during the rebuild, 3.5 s with those after a rebuild, 2.2 s with a
node machine cut off from the servers, and 1.3 s with one cut off from everything. None of the 5.9 million leaderless snapshots failed.

Two delays remain. Neither violates the check, and neither has a confirmed cause.

- **Snapshot reads stall for up to 6.5 s after the restart from a total power loss**, although the log replicas were verified within 1 s. With the
  downtime, one recorder completed none for 9.8 s and 9.9 s. The checker accepts that for 10 s after the restart. Meanwhile the one table machine that
  was examined read about 300 MiB/s from its disk, with its apply and read threads running. The probable cause is that reads of recent versions wait
  while the shard replicas apply the log again with cold caches. The stall is longer than the 5 s timeout of `bench`, and fits the number of its failed reads.
- **The slowest read in a one-way partition lasted as long as that partition**, 4.5 s or more, so some client may not have left its node. The client
  that was examined had no read above 2 s. The limit of 750 ms in `node_selection_test` does not carry over to this load.

### Not checked in run 3

- Real-time order between machines within their clock offsets. Beyond 60 to 100 ms the recorders' versions have no inversion. No version was acknowledged
  twice, among the 99.8% that were compared. The recorders share no keys, so conflicts occur only among the up to 10 connections of one recorder.
- Full disks, old disks, a destroyed machine, TLS, backups, watches and the language bindings.
- One run does not exclude a rare violation.

## Promise check on 41 machines

This check is model-labelled. It was run by a model that had written none of the system, and that then wrote the fixes below except two.
Servers, recorders and checker were one unmodified binary. The VMs' traffic passes through tunnels, and their processors can differ by a
factor of 2: 6 table machines (8 vCPUs, `--write-buffer-mib 64`), 16 node machines with one node each and 19 load machines (4 vCPUs).

```sh
tillerkv chaos record --duration 280 --rate 1500 --players 36000 --threads 2 --actor-percent 8 --observe-tables none ...  # 36 of these
tillerkv chaos record --duration 280 --rate 500 --players 200 --actor-percent 8 --observe-tables t0,t1,t2,t3,t4 ...       # and one for t5
tillerkv bench --actors 20000 --cached-sessions --rate 2000 ...
```

### Promises and their checks

| Promise | Check |
| --- | --- |
| P1 to P5; a read at a version is exact | As in [checker.h](../src/checker/history/checker.h). The check used to accept a failed read of a strict snapshot, and no longer does |
| A cached call takes effect at most once and in call order (I12, I14) | Each call has an index, which must ascend with the versions. Half of the calls also increment a counter, so a discarded attempt that landed stays visible |
| Its result rests on current reads (I13) | Its reads equal the replay just before its commit, also if it only reads or throws. Discarded attempts may see anything |
| A call that times out or is cancelled is unknown only with pending writes, and otherwise retryable | The recorder checks the error, and resolves each unknown outcome |
| A fenced session returns no result; only a newer session fences; `wait_until_fenced` and watches end | History; a missed event keeps the recorder from finishing |

### Schedule

| Second | Faults |
| --- | --- |
| 8 | A sixth table server added |
| 40 to 164, 196 to 244 | Every 4 s, for 1.2 s, the leader in turn: killed, paused, cut off, terminated, unable to receive, killed with its successors, unable to send to the table servers, and cut off from all servers, from two log replicas, or from the nodes and clients |
| 47 to 96 | Table servers in turn killed, paused, terminated, slowed to 10% and cut off, for 2 to 4 s |
| 103 | A log replica's directory erased |
| 115, 131 | The servers' clocks stepped by 1 hour or 1 day, neighbors in opposite directions, and back |
| 142 to 163 | A drain of another log member, which did not finish. The third killed, and a table server paused |
| 185 to 212 | Power loss of one half of the node machines, of the other, and of a log replica. A log majority cut off for 4 s |
| 232 to 257 | 2% packet loss on the table machines, then a log replica's disk limited to 20 operations/s |
| 267 | Power loss of all 22 server machines; restart 3 s later |

The forced run took the first 140 s, with the node machines' power losses at 115 and 123 s. It set `--max-suspicion-ms 6`, and between the
leader faults paused each leader for 5 to 100 ms. Pauses alone force few takeovers, because the timeout backs off. In rehearsals, a bound of 12 ms with
pauses gave 3 epochs/s, and 4 ms without them gave 12 epochs/s.

### Results

| Run | Commit | Commits with writes | Cached calls | Epochs | P1 to P4 | P5 |
| --- | --- | --- | --- | --- | --- | --- |
| Rehearsal on 5 node machines, 135 s | 229cfdc | About 1 million | | | No violation seen | **Violated** from second 4, before any fault |
| The same | b110be9 | About 4 million | | 39 | Held | Held |
| Default settings | 1420eef | 7,760,476 | 3,945,507 | 69 | Held | **Violated**: an outage of 17.8 s, and about 8,300 failed snapshot reads |
| Forced | 1420eef | 2,655,075 | 1,367,027 | 752 | Held | Held; the slowest snapshot read took 1.9 s |
| Default settings | 6ea8889 | 12,879,784 | 6,665,926 | 66 | Held | **Violated** in 1 of 37 histories: 22 failed snapshot reads |
| Default settings; repeated by a model that wrote part of the system | 555bd88 | 12,815,183 | 6,652,816 | 80 | Held | Held |

The last run took its power losses, packet loss and slow disk from the table above, which gives neither their exact seconds nor the slowed replica.
Those may differ from the earlier runs.

No server exited by itself. The simulator ran 52,199 seeds at five commits meanwhile; three failed, and the last 26,058 passed.

| Found by | Cause | Fix |
| --- | --- | --- |
| Rehearsal | With over 4,096 open snapshots, each pin searched the whole set under a mutex that all reader threads take. Reads then lasted long enough to be pinned themselves. At 18,000 snapshots/s, commits fell to 7,000/s | b110be9: a bounded search, and nodes relay only new pins at once |
| 1420eef | One replica applied nothing after second 13, about three write buffers after its last flush. With the erased one, that left a single replica. The process was not examined, but RocksDB 7.8's `GenericRateLimiter` hung in 6 of 6 trials of a separate program, within 178 rounds of three concurrent writers. It also waits on the wall clock | 6ea8889: an own limiter, in which each writer sleeps by itself. The stall did not recur |
| 6ea8889 | Both complete replicas of a shard were copying the next one. A chunk joins the adjacent range, and the horizon had merged that with the complete shard, so each chunk raised that shard's oldest readable version. This is inferred from the code and from a third server's failed copies at the same versions | 555bd88, with a unit test. The failed reads did not recur in one run |
| Seed 502486 | After 32 unverified restarts, a replica dropped the disk ID that only the other logs bound. No election could succeed | ed69dfb |
| Seed 406394 | A leader that could not commit kept its lease | 4356a39 |
| Seed 403968 | A leader that heard its nodes but reached none was replaced after 1.5 s | 9c92d4b |

Wrong guesses: `top -H` showed a table server's main thread at 100%, but that line is the sum of its threads. The outage of 17.8 s began with the slow disk,
which only exposed the replica that had stopped four minutes earlier. The 22 failed reads first looked like a consequence of the slow rebuild alone.

### Open findings

At 7d41fee. The README lists the bugs that are still open.

- **Copies are very slow under load**: about 1 MB/s for a server, against about 10 MB/s once the load had ended. The rebuild had finished none of its 23
  shards after 175 s. The probable cause is that each chunk is read again, in turn, at the 16 oldest pins, and that short snapshots always supply 16.
- At 1420eef, a leader kill 5 s after the erasure was followed by five epochs in 4 s that did not serve. The cause is unknown. At 6ea8889 no outage exceeded 4.4 s.
- After the total power loss, snapshot reads that began at the restart took up to 6.4 s.
- A review by reading found two more ways in which 16 to 32 unverified restarts of one replica drop its bound disk ID: it misses the record that binds
  its newest ID, or holds an uncommitted later binding. With one more disk lost, no election would succeed. Neither is reproduced or fixed.

### Not checked on 41 machines

- A mean of 60,000 commits/s through the faults, and forced suspicions at that rate. The recorders skip actions beyond their concurrency limit.
- Real-time order and conflicts between recorders: each history was checked by itself, on one clock.
- That cached reads need no message, that a failover empties no cache (I15), and that a call returns by its timeout. Scenarios cover these.
- Corrupted copies of these histories. The checker's unit tests and the safeguard tests show that it detects each kind of violation.
- Full or old disks, a destroyed machine, TLS, backups, long-open snapshots, range watches and the language bindings.

## Promise check at 5c305b8

A model that did not write the system ran this check at commit 5c305b8, on 6 table machines and 6 node machines (VMs with 4
vCPUs). Three further machines ran `tillerkv chaos record --rate 20000 --threads 6 --players 200000`, and reached about 30,000
commits/s together. `tillerkv chaos check --clock-uncertainty-ms 5` found no violation.

| Faults | Commits | Unknown outcomes, all resolved | Result |
| --- | --- | --- | --- |
| Leader: power loss, killed alone and with its standbys, paused, cut off. A log replica: power loss, a disk limited to 20 operations/s, machine destroyed and replaced by an empty one. Full, partial and one-way partitions. Clock steps of +1 hour and -1 day. Meanwhile 24 shard splits and 57 moves. | 5,053,553 | 303,669 | P1 to P5 held. The longest outage was 695 ms. |
| Power loss of all 12 machines at once, twice | 1,590,840 | 94,449 | P1 to P4 held. P5 does not apply. |

A power loss drops the unsynced writes and the restart marker.

## Review of the fixes and test changes after 05028c2

This review is model-labelled. Its model wrote none of those changes, except the repairs named here. It ran on one machine whose
load average was 35 to 85 on 32 cores, so no timing below is a benchmark.

### Changed tests

Changes of include paths, signatures and format numbers are omitted.

| Test | Verdict |
| --- | --- |
| `safeguard_verify_whole_log`, removed | The removal is right: a committed binding follows every record that the replica acknowledged before its restart, and the model holds when the replica has only that prefix. But `CatchUpVerifiesOnlyWithWholeLog` became **weaker**: no binding commits in it, so it passes even if a replica is verified without any record. The new `CommittedBindingVerifiesNoReplicaThatLacksRecords` fails with that mutation. |
| `AcknowledgedCommitSurvivesImmediatePowerLoss`, `FormerMembersWithObsoleteLogsElectNoLeader`, the fixture `MembershipSafetyTest`, `ElectionFindsMemberThatOnlyLostLogsNamed` | As strict. They remove witnesses that would now hide the rule under test. |
| `CandidateDoesNotCountVoterThatForgotItsGrant` | As strict. It waits for the verification instead of 100 ms. |
| `lease.pml`, unchanged | It modelled a rule that the code no longer has. It now [models the binding](protocol-model.md). |
| `test_damaged_history_never_gives_wrong_old_version`, unchanged | **It failed**, because it expected the last copy to be erased. It now requires that the store is kept, that the lone replica serves the newest rows and no wrong old one, and that all 20 old versions are right once the others return. |
| `test_outcomes.py` | `is_retryable` is asserted with its new value. After an unknown outcome, a session's commit may now also be `aborted`, as the order of sessions requires; the outcome and the counter must agree with either result. Without a session it is as strict. |
| `test_deletion_frees_full_row_disks` (fb4e6e3) | Two full disks instead of three is right, since two refuse commits. It had also become **weaker**: 80 instead of 100 MiB free, and no final writes. It now needs 100 MiB before further writes, 90 after 10 MiB of them, and writes the final 20 MiB. |
| `test_monitoring.py` | It waits for the reason of a 503, instead of expecting it in the first one. That is weaker in time only: readiness now has several reasons and rounds of 1 s. |
| `LaggingLogIsUnreadyAndCountsInNoQuorum`, moved | **Weaker**: nothing checked `tillerkv_log_lag_seconds`, on which an alert depends. `ReportsLogLagInSeconds` does. |
| `row_files_fuzzer` | **Weaker**, and left so: damage that imitates a newer table format may be refused, because a footer has no checksum. It is now stricter in another way: it no longer accepts an earlier state. |
| `DatabaseOpensAfterManifestSyncFailsDuringIngestion`, removed | Covered by the sweep of `fdatasync` in `row_faults_test`. |
| `KeepsErasedRowsUntilRebuildIsDurable`, `KeepsPinnedVersionUntilThePinExpires`, `PinsOnlyOldestLiveSnapshot`, `PinSetTest`, `test_client_that_does_not_read_gets_overloaded`, `test_backup.py`, the tests of `add` | As strict for the changed behavior. |
| `allow_stale` in scenarios and client tests | As strict: they keep the earlier `begin()`. |
| `LimitsUnansweredHedges`, `DoesNotHedgeTimelyReadsOrFirstReadOfTransaction` | They observe 60 ms instead of 200, because the client then leaves the node. That is still three times the hedging delay. |
| `WindowWorkloadTest`, `SingleFaultTest` | They failed on a busy machine, because a read of the history now omits keys after 20 ms. They request the omitted keys, and compare all. |
| Partial frames in `simulated_network.cpp` | Closer to a socket, which also counts the bytes of an incomplete frame. It applies only to a link with limited bandwidth that is not blocked. |
| Tests that assert an unchanged epoch | None was replaced. `PauseOfAllReplicasCausesNoElection` failed after the fast takeover. Unchanged, it passed 30 of 30 seeds with the detector's later rule for its own pauses. |
| `takeover_test.cpp`: 10.5 delays from the fault, instead of 9 from the last commit | By reading: as strict where the leader's last replies still arrive, 2 delays after the fault. Up to half a delay **weaker** where they are lost, which is the case that had failed by 0.19 ms. |

### Variants

These ran on real processes, most of them with TLS. One lost an item: an asyncio method that reaches the transaction through
`self`, called without `await`. That now fails the transaction. The others lost nothing, except as listed under what remains.

| Kind | Variants |
| --- | --- |
| Replaced disks | Two of 5 log replicas, whose originals resume. A power loss 0.1 to 0.7 s into a replacement, with 3 and 5 replicas, under load. Original and replacement in turn. The original returning after a power loss, also beside a second empty disk. Only `rows/` or only `log/` erased, on each server in turn. |
| Restarts | 36 restarts of all table servers without a node. Exchanged addresses. All volumes unmounted once. Two of 5 rebooted at a time. All original servers drained, then a power loss. Logs of one replica. |
| Row stores | The manifests of all replicas truncated: no table was deleted, and one repaired manifest restored all three. |
| Clients | A transaction and a watch that are open across a full restore. Another client's versions while nodes are killed and paused. 150 ordered pairs behind a hot key. 80 buyers of a range's first or last row: no error, and 14 to 17 or 8 to 12 commits each in 8 s. 28 kinds of invalid call in Python and Node.js. |
| `tillerkv chaos --tables 6 --log-replicas 5 --duration 60` | P1 to P5 held. |
| Config files | 28 other spellings of each of the two files: each was read as intended, or refused with its cause. |

### What remains

At 7d41fee. The README lists the bugs that are still open.

- Work that first waits for something else, and uses the transaction after its commit, still leaves the first half committed,
  in Python and Node.js. So does a coroutine that is stored and never awaited.
- Node.js encodes an unpaired surrogate as U+FFFD, so two such strings can name one key.
- After two table servers have died and been replaced automatically, a power loss needs `tillerkv trust` unless they were
  drained. `status` says so.
- A commit of 10 MiB delayed another client by 520 and 680 ms, against a goal of 50 ms. It caused no election.
- A last copy without `CURRENT`, or with a truncated manifest, is kept but serves nothing, and no command repairs it.
- Trimming at 150 MiB/s was not run, for lack of disk space.

## Results of the promise checks

The results are model-labelled. A model that did not write the system designed this check, and ran the second column; one of the system's
authors, also a model, repeated its schedule for the first. Both used unmodified binaries on 41 VMs: 6 table
machines with 8 vCPUs, and 16 node machines and 19 load machines with 4. The load was 38 `tillerkv chaos record` processes with separate
keys, half of whose calls used cached sessions, and `tillerkv bench --cached-sessions` at 2,000 commits/s, which verified its data. An
earlier section has the schedule, the failed runs and what was not checked.

| | Default settings | Forced wrong suspicions |
| --- | --- | --- |
| Commit; duration | 555bd88; 280 s | 1420eef; 140 s |
| Faults | A leader killed, paused or partitioned about every 4 s. Table servers killed, paused, cut off, erased, slowed and drained. Packet loss and clock steps. Power loss of half of the nodes, of a log replica, and of all servers. | The first 140 s of those, power loss of half of the nodes, `--max-suspicion-ms 6`, and about 700 short pauses of the leader |
| Leader epochs | 80 | 752 |
| Recorded commits with writes | 12,815,183 | 2,655,075 |
| Their mean rate | 45,800/s | 19,000/s |
| Unknown outcomes, all resolved | 571,906 | 134,442 |
| Longest commit outage | 4.8 s; the schedule cuts off a log majority for 4 s | 2.9 s |
| P1 to P4, cached sessions and watches | Held | Held |
| P5 | Held | Held |

The P5 check bounds commit outages to 10 s and requires snapshot reads to succeed within 15 s. It excludes the 4 s of the total power loss and every snapshot read
that overlaps them. For the next 10 s a snapshot read may wait until commits resume; such reads took up to 6.4 s.
Rebuilds under this load have not been measured on separate machines with 0.2.0.

At commit 30215d6, `--rate 60000 --tables 5 --duration 120 --seed 1789910231` on a busy 32-vCPU VM made 4,370,124 commits through
42 failovers. All five promises held, and the longest outage was 715 ms.

At commit cef142c, `--duration 45 --rate 60000 --players 100000 --actor-percent 8 --nodes 10 --tables 5 --faults lose-table` made 3,310,747
commits on an otherwise idle 32-vCPU VM. All five promises held. The run took 64 s, and its check a further 39 s.

Two runs with wrong suspicions used commit 6ea8889 and `--duration 120 --actor-percent 10`, on a busy 32-vCPU VM. All five promises held.

| Further options | Epochs | Commits | Cached calls | Unknown outcomes | Longest outage |
| --- | --- | --- | --- | --- | --- |
| `--seed 2293803751 --tables 5 --table-arg=--max-suspicion-ms=2` | 564 | 847,459 | 532,776 | 31,923 | 2,391 ms |
| `--seed 1274973685 --players 100 --faults stall-leader --table-arg=--max-suspicion-ms=1` | 1,245 | 442,721 | 295,572 | 19,140 | 254 ms |

## Finding rare races

Nine plain runs of pytest at about aa33399 showed one failure. Runs with random stalls found more: a preloaded `epoll_wait` that sleeps for up to 250 ms about once a second,
and separately SIGSTOP for 0.2 to 1 s on a random server.

| Failure | Cause | Change |
| --- | --- | --- |
| A read said `range_lost` after `restore --lost-shards` had returned. | The node answered from a shard map that was older than the read's version. | The read waits for that map. A scenario withholds it, and fails without the fix. |
| `start_cluster` could not reserve six consecutive ports. | About 30,000 sockets were in TIME_WAIT. Linux gives outgoing connections the even ports, so no run of ports was free. | Each port is reserved separately. |
| A test lost another shard than the one that it had selected. | The leader moved that shard before the kill. | The set-up checks the shard map after the kill, and starts again if it has changed. |
| A status lacked a server's fields. | The server replied after the command's 500 ms. | The tests wait 3 s, unless they have paused a server. |

## Promise check of 0.3.0

This check is model-labelled. A model that wrote none of the code ran unchanged release programs as separate processes on one shared, busy machine: 6 nodes and 6 table servers in three zones,
each zone in its own network namespace. Three Go engines with cached sessions, owner leases and a queue recorded every call; the tester's own checker replayed the record serially.
Imports, prefix restores, scrubs and a continuous archive ran throughout, and were killed and resumed at random times.
Faults: a zone killed, paused, rebooted, erased, returned on old disks, or cut off (fully, one way, from one zone); the leader killed or paused; a table server killed; bits flipped in row and log files;
drain, replace-log and resize-log, each with a zone loss; all servers rebooted. A "reboot" is SIGKILL plus deletion of the restart marker: it drops no unsynced writes.

| Commit | Load | Commits with writes | Mean rate, outages included | Faults | Imports; prefix restores | Rows compared on single replicas | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aa33399e | 240 s | 555,524 | 2,300/s | 51 | 38; 22 | 5.6 million | 0 |
| a62aac29 | 2 x 240 s | 884,743 | 1,800/s | 98 | 78; 40 | 9.7 million | 0 |
| 2c258527 | 120 s | 619,938 | 5,000/s | 24 | 21; 11 | 3.3 million | 0 |

Planted errors (2c258527): with unvalidated reads the checker reported 298 unserializable commits and 2 stale reads; with one row removed from the model, 70 replica and 22 snapshot differences.

| Promise | Check | Verdict |
| --- | --- | --- |
| P1: an acknowledged commit survives | Each is in the final ledger at its version; final rows equal the replay | Held |
| P2: strict serializability | Every read against the replay; real-time order, also of read-only calls and application errors | Held |
| P3: a deposed leader commits nothing | As clients see it: no version reused, no rejected or aborted call applied. Logs were not inspected | Held |
| P4: exactly once, and a learnable outcome | No call applied twice; each unknown outcome resolved, and equal to the ledger | Held |
| P5: at most 10 s without commits; reads continue | Longest stall 6.0 s, with all servers down for 3 s; no read at a committed version failed | Held |
| No item is lost or duplicated | Final items equal the replay and the initial count | Held |
| Sessions keep call order; fenced sessions and ended leases commit and open nothing | Generations, order and lease ends against the ledger | Held |
| A fault ends no healthy engine's lease | Each end followed a revocation, or a pause or partition of that engine | Held |
| A queue message takes effect once | Deliveries and pending messages equal the committed enqueues | Held |
| Any zone may be lost (I17); empty, old and damaged disks catch up before they answer | The history; three zones for each shard before each fault; direct reads of each table server | Held |
| An import or prefix restore is whole or absent, and resumes (I18); repair restores the rows (I19); open snapshots stay readable | Each replica against a model, at new and older versions; final scrub | Held |
| An archive equals the cluster at each version (I21) | `scan --backup` against the model at about 24 versions of each run, and at the end | Held |
| Service resumes after a power loss while two servers without a log stay absent | From the command line: 5.1 s | Held |
| After import, restore, promote, drain, replace-log, maintenance or upgrade, a node that was paused gives the new answer | Six kinds of calls through that node, and `status`. This probe did not reproduce the known `range_lost` race, so it is weak | Held |

Not checked: 60,000 commits/s, 40 nodes, 2 million actors and 3 TB; latency and copy-size goals; the brief's three failures at scale; loss of unsynced writes; full disks, failed file operations and clock steps;
watches, the change feed's API, `delete_client`, TLS and S3; a standby cluster under faults; the Node.js, C# and asyncio clients; the packages.

## Review of the test changes of 0.3.0

This review is model-labelled. Its model wrote none of the changes, and made the repairs named here.

| Change | Verdict |
| --- | --- |
| c24befe7, cbbac792: fixed syncs in four relay tests | **Restored.** Each runs with fixed syncs and its old bound, and with random syncs and a bound that adds their spread of 0.5 ms. |
| d4ff626b: 20 ms instead of 1.5 ms when a member pauses or is cut off | **Weaker**, and left so. It is the price of sending each record once. A partition between members can cause up to 12 such delays within 4 s. |
| c700d692, 119039e4: no check of healthy leases in a seed with a fast leader's clock | **Narrowed.** Only the leases that existed while that clock was fast are exempt. 3,333 seeds pass. |
| 77acab80: zone faults waited for two replicas with the full history | **Restored.** The wait is gone, and 1,800 seeds pass. They do not reach the open case, in which one zone fails while the rows of another still catch up: `ExpectedFailureOldVersionSurvivesZoneLossAfterOthersCopiedRows`. |
| bac7ad0a: a TTL of 3 s in the test that kills the leader | **Restored** to 1 s. The test is repeated once, and only if its process was measurably paused for over 0.5 s. |
| bac7ad0a: longer TTLs in the tests of manual renewal, and longer timeouts in `test_record_names_a_pending_commit` | As strict. They inject no fault that a TTL must outlast, each wait keeps its ratio to the TTL, and each repeated timeout asserts that nothing was sent. |
| f6251dc5: the importer is paused before its abort | **Restored.** The test runs both ways. The running importer is slower, so that it cannot finish first. |
| f6251dc5: polling for the problems of a lost range | **Restored.** Both are required at once. |
| f6251dc5: `status` waits 3 s in the tests | Kept, since a reply after 500 ms is no fault of the server. `test_status_timeout.py` uses the default, and requires that a server with missing fields is named as a problem. |
| f6251dc5: `kill_user_shard` repeats its set-up | As strict: no assertion is repeated. |
| 791c979d: a restore may end up to 4 commits early | **Strengthened.** A request for the last version of a batch must end exactly there. |
| 2c30e7bd: no connection between spares | As strict, with a new control: the same predicate must match the frames to their seed. |
| 3baba5a8: restores of earlier versions omit the queues | **Restored** by other means. The archiver reads all rows of the cluster in a quarter of its steps, and each such version must be restored exactly. |

### Intermittent failures

| Test | Cause | Change |
| --- | --- | --- |
| `test_status_and_metrics_explain_throttling` | By inspection: its generated client ID changes after an unknown outcome, and no row store can then supply the new ID's row. It also stopped a log replica before the previous one was verified. | It owns its ID, and waits for the verification. |
| The tests that lose the system shard, or a standby's | By inspection: the shard could move between its selection and the kill. | All servers are in maintenance meanwhile, so none is a target of moves. |
| `test_prefix_restore_needs_force_once_later_commits_are_unknown` | It failed once while servers were paused at random. By inspection, `trim_log` returned once one log member had trimmed, and the restore then read another. | It waits for every member. |
| Seed 1386 of the simulator | The workload deleted a client without resolving a resent commit whose first copy was never sent. | It resolves that commit. |
| `test_damaged_level0_footer.py`, `test_initialization.py` | None: their fixed sleeps could only make them pass too early. | They wait for the rebuild, and for the connections to the seed. |
| `test_forced_restore_is_repeated_after_its_publication` | The killed restore had already repeated its last request, which the test's proxy read only after it had begun to allow that request. The restore was then complete. Forcing this order gave CI's error. | The proxy discards that request from a closed connection. With the forced order, the test passes. |
| `test_writer_outlasts_an_outage_at_its_start` | Its commit preceded the archive's first snapshot in 16 of 16 runs, and another version followed in 2. By inference, that version came first in the failed run, so the commit's own was never restorable. | It commits once the archive has a version, so the writer must also archive the log. |
| `test_follower_refills_lost_range_of_standby_cluster_before_promotion` | [A bug of `promote`](bugs/promotion-fails-beside-refill.md). | None |
| `rows` with ThreadSanitizer | At a load average of about 150, one of its 12 shards exceeded CTest's 600 s while its tests still progressed. It held two of the three longest tests, of 215 and 164 s. | 24 shards, with the same tests and timeout. |
| `test_forced_restore_is_repeated_after_its_gap_has_closed` | The same error, despite that change. With a delay of 1 s before the kill, 2 of 16 runs failed. By inference, the restore had learned the node's earlier address and bypassed the proxy, which may also explain the first failure. | The proxy takes the node's only advertised address. With the delay, 96 of 96 runs passed. |
| `chaos` with `lose-table` and with zone faults | Not reproduced: 6 and 4 runs passed with all processes on one core of a busy machine. | None |

## Model comparisons on real processes

Most bugs of 0.3.0 lay where two features meet, outside the simulator. `tests/operations/test_model_*.py` run those combinations on real files.
One sequential writer (`row_model.py`) knows the rows of every version. `TILLERKV_TEST_SEED`, by default 1, selects its mutations, the order of the
faults and their targets; each seed runs every fault of its test. A seed does not fix the timing. The tests and these runs are model-labelled.

Each test ran against the servers, commands and Python package of 0.3.0 (6a666fef), with waits of 25 s instead of 300 s.

| Test | Mixes | Compares | Finds in 0.3.0 | Runs that failed there |
| --- | --- | --- | --- | --- |
| `repair` | Block damage, scrubs beside writes, imports, a prefix restore, restarts, erased rows | Each replica and the client, at two open snapshots and the newest version | [A scan omits 500 imported rows](bugs/repair-hides-imported-rows.md) | 3 of 5 |
| `log_damage` | A damaged record, a scrub, another member's lost disk and a restart, for each member in turn | That commits continue, the whole change feed, and the rows | [Commits stop](bugs/old-log-damage-stays-unrepaired.md) | 4 of 4 |
| `purge` | Overlapping purges, imports, a damaged block and staged file, restarts | Every file for the erased values, and all other rows | [A staged file keeps the value](bugs/purge-skips-unreadable-files.md) | 4 of 4 |
| `archive` | The writer and a follower, their restarts, imports, a prefix restore, a deleted file, block damage, elections | The archive at several versions, each state that the standby serves, the promoted and a restored cluster | [`ready` although a file is missing](bugs/writer-reports-false-success.md) | 3 of 3; with seed 2 a later wait timed out instead |
| `lost_ranges` | An import, a repair, a prefix restore, restarts, a lost shard, its refill | `range_lost` or the right value during the loss, and all rows afterwards | [The refill deletes restored rows](bugs/forced-refill-deletes-restored-prefix.md) | 4 of 4 |
| `queues` | Failing handlers, reused IDs, replaced and cancelled timers, closed consumers, restarts | One effect of each message, and the attempts of each dead letter | [Dead letters are never delivered](bugs/dead-letters-with-one-id-were-deleted.md) | 6 of 6 |

On f7902302, each passed 8 of 8 runs with seed 1 on a busy machine, in under 45 s. Shortly before, each passed 4 of 4 runs with two tests at a time
on one core of that machine, in at most 47 s. Of 237 runs with 28 other seeds, on several commits, 4 failed; their causes follow. One run of `repair`
with seed 4 passed after 70 s, for a cause that was not found.

| Failure while they were written | Cause, in the test | Change |
| --- | --- | --- |
| The archive lacked the model's last version at `ready`. | A commit without user rows had followed it, and the writer copied the rows at that later version. | It compares the newest version. |
| A repaired replica refused an open snapshot for 300 s, in 3 runs. | The damaged file was also a part of its history, which it then discarded. The other replicas hold that version. | A replica must serve the newest version, and the cluster each snapshot. |
| `purge` took 70 to 80 s in about one run of 20. | A snapshot that is open for 100 ms pins its version for 60 s, also after its close. A pause of 0.5 s in it gave 83 s. | It reads in a transaction while purges run. |
| A scrub was incomplete, with seed 9 of `lost_ranges`. | Inferred from the logs: three shards moved during it. | It is repeated until it is complete. Rows that differ now fail the test. |
| A read of the standby cluster failed with `transaction_too_old`. | Its first load ended between the snapshot and the read. | It is repeated. |
| The writer ran out of keys. | It deletes more rows than it creates. | It starts with 3,000. |

Seed 7 of `archive` met a bug of the product: a first load cannot continue after its version has lost a file. A tester had found it too, and
the README lists it. The test now starts its faults after that load.

They do not cover power loss, partitions, S3, TLS, the refill of a lost range from an archive, or queues together with file damage or restores.
`chaos` opens owner leases, but no run has shown that it catches a bug in them.

## Failures of the full test run at 15a4a3c5

The machine had a load of over 100. Each failure was in a test, whose replacement [a model checked](fix-reviews/last-fixes-second-round.md).

| Test | Cause | Change |
| --- | --- | --- |
| `test_cancellation_between_two_attempts_of_a_run_uses_no_attempt` | If every step of the run finished before it was awaited, the second attempt ran before the consumer got its cancellation. Its reads were current, so its exception rightly counted. On one core, 3 of 4 series of up to 150 runs failed | A second attempt waits instead of failing. 600 of 600 runs then passed |
| `test_status_and_drain_skip_surviving_node_of_erased_cluster` | It waited for a log line that the leader writes before it appends the topology | It also waits for the first `status` that lists the server. Each poll keeps the other assertions |
| `fuzz_client_record` | The fuzzer reached a tombstone for the first time. That stores no outcome of a fenced session, by design, which the check did not know | It requires such a row to stay unchanged, and for every row that the next session starts above the sequence |
| `simulation_zone_seeds` | Seed 4 had a version retention of 600 ms, less than a client's failover, and less than the 1 s that servers enforce | The retention is 1 s |

The next run, at 31df49d9, failed `test_lease_of_a_cancelled_call_ends`, which no second model has checked. It expects the lease of a cancelled `open_lease` to open and end.
By reading, a call that is cancelled before the client's thread has sent it now opens none, which is right. The test first lets a later call time out on that thread. Its assertion is unchanged, and it passed 240 runs on one core.

## Failures of repeated runs at d84e89ae

These findings are model-labelled. The machine had a load of 100 to 300. Besides plain repetitions, the tests ran with random threads suspended
for up to 1.5 s, with delays in the event loops of clients, nodes or one table server, with slow syncs and process starts, and with pauses between the
lines of a test.

| Test | Cause | Change |
| --- | --- | --- |
| `test_model_log_damage.py`, and any test that restarts a server | [A reused process ID](bugs/test-harness-reused-process-id.md) | The harness also compares the start time |
| `test_replacing_three_disks_in_turn_keeps_every_row` | Each copy included every version of the padding that trims the log: 71 MiB instead of 7 MiB, or 36 s of the 60 s, and more if the trimming lagged. Twice, 65 rounds of a write and a `status` took over 60 s | The old versions expire first, and a round has 8 writes. It takes 18 s instead of 115 s. With a gate that returns early, it still fails |
| `test_earlier_requests_do_not_supersede_drain_through_node_with_old_topology` | With pauses between its lines, it spun forever, by inspection at the end of a stream: it replayed a connection that had no request | It replays the first connection with a request, and fails at the end of the stream |
| `test_competing_consumers_apply_each_message_once_across_a_failover` | Probably [slow syncs](#duration-of-the-test-of-competing-consumers). Twice its 600 commits took over 60 s instead of 3 s, and consumers were still handling messages. The test above was over 10 times slower than usual in both runs. 12 runs with suspended threads took 59 s together | Its poll reads one row instead of the whole queue |
| `test_gaps_start_new_intervals` | After a slow copy had pinned a version, each poll's `get --version` pinned a newer one for 60 s, so none ever expired. With a pin forced, it timed out after 180 s | It polls the servers' horizons, and reads once. With the same pin it passed in 70 s |
| `test_deletion_frees_full_row_disks` | One replica lagged when the disks were filled, so the filler took the space of its unapplied rows, and the deletion could not free 100 MiB. With that lag forced, it failed in 2 of 2 runs | It fills the disks after every replica has applied the rows. With the same lag it passed in 2 of 2 |

### Duration of the test of competing consumers

These measurements are model-labelled. They used the asyncio driver, a preloaded delay before each `fsync` and `fdatasync`, and a machine with a load of 70 to 230.

| Condition | 3 consumers | 1 consumer | Longest time between two handlers |
| --- | --- | --- | --- |
| No delay | 1.3 s | 2.4 s | 0.05 s |
| 20 ms for each sync | 13 s | 19 s | 0.18 s |
| 100 ms | 65 s | 83 s | 0.65 s |
| 200 ms | 124 s | Not run | 1.04 s |
| No delay; all processes on two cores with 12 busy loops; 6 runs | 7 to 11 s | Not run | 0.11 s |

Each of the 13 runs made exactly 600 commits and 300 calls of the handler, with 69 to 399 rejected claims if consumers competed. So no claim expired, no backoff grew, and competition was faster than one consumer.
All consumers claim the first row, so the commits are almost sequential, and the test's 60 s require syncs below about 90 ms. Slower ones give its symptom: a timeout while messages are still being handled.
The sync times of the two failed runs were not recorded, so this cause is inferred. Neither the product nor the test was changed.

## Reads of the files of running servers

CI failed once at d600c529, in `test_abort_frees_the_range_and_the_files`. It counted staged files with a recursive `Path.glob`, which raised `FileNotFoundError`
when the server deleted a temporary directory of its history during the listing. A model then read every listing in the Python tests.

| Tests | Race | Change |
| --- | --- | --- |
| Those of staged files, of damaged files, and the model comparisons | A directory vanishes during a listing | `list_server_files` skips it, and staged files are listed by their exact path |
| `test_repair.py` | By inspection: a compaction or a trim deletes a listed file | That file is skipped. The tests still require that a file held the value |
| `test_servers_without_log_take_their_health_from_log_members` | By inspection: one read of `/proc/net/tcp` can repeat or omit a socket while others open and close | It counts distinct sockets, and repeats the read until it shows the three connections |

## Shard bounds with escapes

`test_rest_of_a_cluster_with_a_lost_range_is_backed_up_and_restored` once found 100 rows absent that it did not count as lost. A reduced copy failed in 1 of 22 runs, and showed that no row was lost:
a shard's bound was `row/06` and 18 zero bytes, and the test compared keys with the escaped text of that bound. By reading, the search for a split key yields such a bound if a flush changes the sizes meanwhile.
That test and `kill_user_shard` now decode each bound before they compare it.

## Races found by reading and by injected delays

These findings are model-labelled. A model read the Python tests of `operations`, `cluster`, `cli`, `compatibility`, `deployment`, `docs`, `examples` and `s3`.
Those with real clusters, except the tests of packages and toolchains, then ran under two conditions, on a machine with a load of 50 to 480:

- Pauses of up to 2 s between the lines of a test, and stalls of up to 0.8 s in each event loop and syncing thread, about every 5 s. 10 of 481 tests failed.
- Syncs that block in all processes at once, for up to 2 s of every 7 s. One of 482 tests failed.

The tests of the row store and the runtime ran with delayed starts and wake-ups, of either the background threads or the test's own. Most of `SingleFaultTest` was too slow for that.

| Test | Cause | Change |
| --- | --- | --- |
| `test_delayed_copy_of_drain_is_refused_after_its_cancellation` | The drain completed before `--cancel`, in a plain run too. It takes about 2 s. By inspection, two other tests of that file need an incomplete drain too | The only successor is in maintenance. They pass with a pause before each line |
| `test_scrub_repairs_flipped_bit_in_unread_row` | A compaction was running at the damage in 26 of 30 replicas. If it had read the row already and ended before the scrub, nothing needed a repair: 4 of 20 runs failed with a late scrub | It damages the only copy, and again only if an intact copy has replaced it without a repair. 24 of 24 such runs passed |
| `test_status_and_metrics_explain_throttling` | During a slow sync, the first reason was "no quorum of log replicas that can write". By inspection, an election after the last write would also reset the metric | It writes until the expected reason and the metric both appear |
| `test_log_grows_and_shrinks_under_load`, `test_drain_is_refused_until_another_server_can_take_over` | The command retries its refusal until the timeout, and printed another transient error of its last attempt | It is repeated until it prints that refusal, and must fail each time |
| `FullDiskFlushesOnlyDeletionsIntoTheReserve` | The reserve shrinks after the flush, and any removal from it ends the injected fault. With late background threads, 19 of 30 runs failed | It first waits until the reserve has shrunk. 50 of 50 such runs passed |
| `OverwritesAllRowsAndFreesClearedRange` | With late background threads, 2 of 26 runs did not end in time. The inspected one was idle with 3 MB of hidden values, which a disk with ample space may keep, and the test permits 2 MB | It purges the overwritten values before the clear, and keeps its threshold. So it no longer clears uncompacted overwrites. 34 of 34 such runs passed |
| `test_import_spreads_over_zones_and_resumes_after_failures` | By inspection: it waited for a healthy cluster during an import of 5 s, which it requires to stay unpublished | It waits before the import, which now takes 15 s |
| `test_snapshot_outlasts_retention` | By inspection: a snapshot that stays open for 100 ms is pinned for 60 s, which equalled the timeout of the wait for its expiry | The timeout is 180 s |
| Two tests of `test_identity.py` | By inspection: they copied a server's directory before SIGSTOP had stopped all its threads | `pause_process` waits for that |
| `test_status_and_drain_skip_surviving_node_of_erased_cluster`, `test_damaged_history_never_gives_wrong_old_version` | By inspection: another thread writes a log line, possibly after its effect | They wait for the line |
| `test_running_writer_replaces_a_damaged_log_file` | By inspection: it required exactly one log file | It damages every log file |

These failures need a longer stall than a documented or built-in limit, and were left:

- Three tests of the arcade example fail if an engine stalls for longer than its lease of 0.5 s. Slow syncs did not cause that.
- Three tests that write raw frames failed, each after pauses of several seconds during or after its handshake.
- The throttling test fails if an election occurs every few commits, apparently because each new leader admits further bytes. Three elections before the writes did no harm.

A review of d600c529 found no way past the proxy: the node listens only on an address that it never advertises.
