# Takeover

A takeover took 16 one-way delays. It now takes 8: notice, grant (2), recheck (2), append (2) and reply. `takeover_test`
asserts that number in simulated time. [architecture.md](../docs/architecture.md#one-takeover) has the steps.

## What was removed or overlapped

| Step | Change | Why it is safe |
| --- | --- | --- |
| Pre-vote | A standby skips it when a verified quorum has announced the vacancy in the newest epoch | The pre-vote only protects a healthy leader. The Spin model lets a candidate start at any time |
| Announcement and resends | The standby announces its epoch with the request for the grants, and withdraws it after 100 ms without them | Requests only wait at the candidate. It decides nothing before the recheck and the replay |
| Replay of the uncommitted tail | `TailFetcher` reads it during the election, from the member with the longest announced log | Only records of the adopted log are kept. The follower remains the fallback |
| `epoch_start`, then the first batch | The first batch is appended directly behind it | Replies wait for its commit: safeguard `await_epoch_start`. The model includes such a batch |

The synced grant and the recheck remain. Without the recheck, a voter that restarts on an old disk can count in two epochs.

## A deposed leader keeps its history

A wrong suspicion used to leave a cold node, so three of them left a cold leader. A deposed leader now rolls its resolver back
to its commit point, and follows the log from there.

- The conflict index cannot remove a write, so the uncommitted ones stay. They can only reject a transaction, never admit one. Such a
  rejection is `transaction_too_old` and not a conflict, because a conflict names a version that the client would wait for.
- Cached outcomes of uncommitted batches would be wrong answers. Their entries are invalidated, and read again from the
  shards: safeguard `roll_back_outcomes`.

## Measurements

6 table machines with 8 vCPUs and 40 node machines with 4, an idle round trip of 2 to 3 ms, 2,000,000 actors and 60,000 commits/s.
Each row is one series, and not all ran on the same machines. Stalls are those of the worst surviving node. No action failed; the data
was verified only after the last series.

| Build | Mode | Leader paused: median (range), ms | Remark |
| --- | --- | --- | --- |
| Before the change; 3 nodes, 6,000/s | Stateless | 346 | 3 faults. The floor there: 19 to 25 ms |
| 71386b8 | Stateless, `--zipf 0.4` | 220 (78 to 622) | The [timeout](failure-detector.md) grew to 100 to 300 ms. SIGKILL: 57 (35 to 304) |
| Timeout from the least round trip | Stateless, `--zipf 0.4` | 75 (53 to 272) | 12 faults. Grant 4 to 10 ms, recheck 3 to 10, tail 1 to 60 |
| The same | Cached sessions, 4 s apart | 166 (55 to 721) | Sessions took up to 12 s to reopen |
| With measured standbys, a standby stream without values, and faster reopening | Cached sessions, 8 s apart | 57 (46 to 102) | 8 faults. The median node: 28 to 44 ms |
| The same, with the rejected change below | Cached sessions, 7 s apart | 96 (57 to 110) | 6 faults. The median node: mostly 26 to 55 ms |
| 31ea123 | Cached sessions, 8 s apart | 89 (44 to 203) | 20 faults. The median node: 36 to 93 ms |

In the last two series, the worst node was often the one that the previous fault had hit. The probable cause is that its actors return and reopen their sessions.

## Rejected

Fetching the tail on the follower's connection, whose congestion window is already open, gained nothing: 4 to 10 ms from the
recheck to serving, against 2 to 8.5 ms. It also failed the scenarios that count the delays.

## Earlier measurements

These figures are the median / worst in ms, with 40 nodes, 2,000,000 actors and 60,000 commits/s. Bold medians miss their goal, and "none" means no recovery before the next fault.

### 31ea123 on separate machines

| Leader paused 20 times; cached sessions | Result | Goal |
| --- | --- | --- |
| Stall of the worst surviving node | **89** / 203 | 60 |
| Stall of the median node | 45 / 93 | |
| Recovery of the surviving actors | **1,000** / 3,800 | 200 |
| Recovery of all actors | **1,800** / 5,900 | 1,500 |
| Longest reopening of a node's 50,000 sessions | **2,000** | 1,000 |
| Median latency over the whole run: median node / worst node | **17.7** / 21.1 | 1.25x the floor |
| p99 over the whole run: median node / worst node | 59 / **469** | 2x the floor |
| Aborted attempts: median node / worst node | 0.14% / **1.9%** | 1% |
| Client memory per actor | 3.3 kB | |
| Takeovers without a fault, in 164 s and during the loading | At most 4 | |

In 9 of the 20 faults, the worst node was the one that the previous fault had hit, 8 s earlier.

### 31ea123 on one machine

Each column is one run with 7 faults of each kind. The cached sessions predate `open_sessions`.

| Fault | Stall, stateless | Recovery, stateless | Stall, cached sessions | Recovery of surviving actors, cached sessions | Goals |
| --- | --- | --- | --- | --- | --- |
| Leader SIGTERM | **16** / 38 | 0 / 1,000 | **74** / 92 | **400** / 1,200 | 15; 200 |
| Leader SIGKILL | **19** / 136 | 0 / 0 | **89** / 120 | **1,400** / none | 15; 200 |
| Leader paused | 24 / 123 | 100 / 900 | **287** / 380 | **400** / 1,200 | 30; 200 |
| Leader cut off | 20 / 243 | 100 / 200 | **203** / 506 | **1,200** / 2,400 | 30; 200 |
| Leader in a one-way partition | | | **146** / 430 | 0 / 800 | 30; 200 |
| Leader slow | | | 91 / 161 | 400 / none | |
| Leader and both standbys killed | 75 / 127 | 0 / 200 | **772** / 1,762 | **none** | 150; 1,500 |
| Successor killed during its takeover | | | 142 / 248 | **none** | 150; 1,500 |
| Table server killed; one fault | | | **157** | **10,500** | 20; 200 |
| Table server paused | 16 / 45 | 0 / 0 | **46** / 61 | 0 / 0 | 20; 200 |
| Table server slow | | | **47** / 160 | 0 / 0 | 20; 200 |

### Against 0.1.0

The two commits ran alternately, three times each, on another such VM: stateless, 5 faults per run, no snapshot reads, verified. Each used
its own load generator.

```sh
python3 -m bench.failover --faults leader_sigkill leader_paused --threads 8 --interval 4 --count 5
```

| Fault | Stall at 05028c2 | Stall at 31ea123 | Recovery at 05028c2 | Recovery at 31ea123 |
| --- | --- | --- | --- | --- |
| Leader SIGKILL | 15 / 28 | 14 / 27 | 0 / 700 | 0 / 900 |
| Leader paused | 356 / 454 | 18 / 236 | 400 / 2,600 | 100 / 1,000 |
