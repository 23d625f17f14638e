# Shard placement, trimming and throttling

## Problem

The leader must spread shards, replace servers and bound the apply lag, with no state but the topology, and without slowing a
failover. The thresholds are in `src/table/placement/management_options.h`. The planners are pure functions of the topology and the servers' reports.

## Balancing

The figures come from the model cluster of the unit tests, with 9 servers.

| Option | Result |
| --- | --- |
| One weight per shard: its share of the size plus its share of the load (40447ea) | With all load on 1/64 of the keys, the busiest server kept 2.06 times the mean load: it made up for the load with little data |
| Size and load as a vector; a move must lower the sum of the squared weights (a8e0db2) | Below 1.6 times the mean in the same test. Chosen |

A move may close at most half of the difference between two servers, so balancing ends, and nothing moved in 50 rounds of noisy
load reports.

## What real clusters showed

All runs had 9 table servers and 3 nodes on one heavily loaded machine, so they say nothing about latency.

- **Fixed groups of three.** The first planner moved whole shards to servers 3, 4, 5 or to 6, 7, 8, because equal servers make equal
  choices and the parts of a split inherit its replicas. A lost server would have had two peers to rebuild from. Moves now get a
  deterministic pseudo-random factor, and a shard that is due for a split by size does not move (353a825). In the model, every
  server then shares shards with at least 4 others.
- **Sizes of 0.** The row store measures only flushed rows, and the first flush came after 30 s. A young store is now flushed each
  time it has doubled. About 70 MB, loaded in 4 s, was then in 25 shards with all copies started 5 s after the end of the load.
- **A shard that was just split has no measurement.** Reading that as size 0 would lower the split threshold, so reports say whether
  they are measured.
- **Moves need history time,** which advances only with batches, so a move on an idle cluster could never end. The leader now appends
  an empty batch twice a second while a move is pending.
- **A sequential load misleads the first moves.** The last shard moves while it is small and then grows: two servers received twice
  the mean. An incoming copy cannot be redirected, so the correction started only when the first moves ended, after 60 s.

One run combined a drain of a log member, a kill of the leader less than a second later, and a kill of another log member after
10 s, at 2,000 commits/s for 170 s. The new leader finished the drain after 62 s, and replaced the dead server in the log and in
its shards within 5 s of declaring it dead. The workload verified, with no error and a longest stall of 224 ms.

## Throttling

| Option | Assessment |
| --- | --- |
| A flag that is set when a report shows too much lag | Not built: it admits unbounded bytes between reports, and stays clear if a stalled server stops reporting |
| A window: commits may run 32 MiB ahead of the second-best replica | Chosen. The check per batch is one comparison, and the rate follows the replica's within 20% over any 50 ms in the unit test |
| The window alone | Would stop all commits while a restarted replica replays up to 4 GiB, if the third replica is down. Such a replica therefore also permits half of the bytes that it applies |

The backlog from earlier leases does not count against the window, so a new leader commits at once.

## Full disks

In the run of [scale-out.md](scale-out.md), a drain was refused with `out_of_space`. Four rules stood in its way, all changed in 8fb9b37.

| Obstacle | Change |
| --- | --- |
| A node refused every request but a validation while the leader announced a write error | Membership requests pass |
| Under throttling, the request waited for a credit and behind the queued commits, and timed out | It bypasses both |
| A throttled leader formed no batch, so history time stood still and no move could end | Empty batches are not throttled |
| A full server counted as down, so the drain looked unsafe | It counts as a source |

A rebuild also ignored its target's free space, so one full server could fill the next. Rebuilds from full servers already worked
without an operator, after the 60 s. On tmpfs, two drains ended the refusal with the log on its own disk, and in one run with the
log on the full disk, where it still had preallocated segments. If a log quorum cannot write, no topology can change.

**"A shard has no readable replica" was a wrong report** (4bed56a). `status` counted every replica with an error as unreadable,
although one with a full disk serves reads from memory; the unit test reproduces the message, and on tmpfs all rows are readable in
that state. The original reports were not kept, so this is the likely cause, not a proven one. A move cannot drop the last copy: it
exchanges one replica for a healthy, flushed copy that is not behind the trimmed log. The message now names the shard and its servers.

## Moves without a cause

Over 100 moves were pending under an even load, and were attributed to noise in the load. **That guess was probably wrong**: the log
gave no reason for a move, as it does now. Each change by itself, in the model cluster (8fb9b37):

| Disturbance | Moves before | Change | After |
| --- | --- | --- | --- |
| Each shard's load varies by 30% in each of 50 rounds; 48 servers | 0 | | 0 |
| By 50% | 12 | Load moves need a source with 1.4 times the mean | 0 |
| One of 12 servers after another reports 3 times its size, as before a compaction | 51 | The median of the replicas instead of their mean | 0 |

Space amplification of 3 on single servers was observed in that run.

## Load in key order

A simulated cluster of 12 servers took 200 s of writes, with 20 s of retention. The least possible copying is 2.25 times the data.

| Version | Copied, per byte of data | Peak of one server, per final share |
| --- | --- | --- |
| Scattered keys, for comparison | 0.10 | 1.12 |
| Key order, 8fb9b37 | 4.38 | 2.08 |
| The same, with a load too low to count | 3.66 | 2.33 |
| Key order, eebaab5 | 2.18, within the balance tolerance | 1.47, the moves that wait for history |

The planner moved the last shard, and every shard that was split off it inherited that move: the target received all writes for the
retention period, and then had to pass them on. A shard with all the load should not move, but its load was understated: a split reset
or halved it, and a large row counted as one operation. Now the parts divide the load as the current sample does, and bytes count. A
hot spot that has moved on since the last second is not split for load. These three were not measured separately.

Not built: handing the empty end of the key space to other servers. It would spread the writes over time, but the old servers would
still take each retention period in full, and every log member takes all writes anyway.

## Latency during topology changes

`bench/topology.py`, at 60,000 commits/s on one machine. The goal, a p99 within 2x, is met only by the drain; [earlier-sizing.md](earlier-sizing.md) has the
final runs. The comparisons are single runs, not alternated, and other changes landed between them, so the gains are indications.

| Machine | Version | Add | Drain | Rebuild |
| --- | --- | --- | --- | --- |
| Saturated by other work | Chunks of 1 MiB, four at once (54dde11) | 3.9 | 12.9 | 6.0 |
| Saturated | Chunks of 1,024 rows, evenly spaced, at most 250,000 rows/s (fbe2ea5) | 1.7; 1.0 | 2.0; 2.1 | |
| Saturated | Two copies per drain (b95a30e) | | 4.0 | 11.9 |
| Saturated | A paced log learner (74cc13c) | | 1.0 | 78, with four servers left |
| Saturated | feece6c, with 7 servers and no archive rows | | 3.2 | 0.8 |
| Idle | eebaab5; the server is a log member | | 6.8 | 1.9 |
| Idle | The same; it is not | | 2.9 | 1.2 |
| Idle | A log member, at 80,000 rows/s | | 1.0, from a disturbed baseline of 19 ms | 2.0 |
| Idle | 8b4d57f, with both of the above limits | 3.1; 2.4; 1.0 | 1.7; 2.0; 1.6 | 3.9; 3.0; 2.6 |

- **A drain copied to every other server at once,** so no replica was undisturbed and hedged reads had nowhere to go. It now runs two
  copies, unless a replica is unhealthy. On the idle machine it takes 13 s instead of 5 s.
- **The drain of a log member sent the whole retained log through the commit thread in under 2 s:** the difference between 6.8 and
  2.9. The learner is now paced while the outgoing member works. These two changes were not measured separately on the idle machine.
- **A rebuild is not slowed,** because it restores redundancy. It adds about one core on each server, and until the learner is
  current every commit needs the sync of both remaining log members, on the disk that the copies are flushed to.
- **Not diagnosed: the addition.** Candidates are the shared disk, the new replica's empty cache, and the sources' removal of rows,
  which occupied their flush threads for 3 to 5 s at fbe2ea5. No cache is warmed before a move ends.
- Not built: pacing copies by their measured time, so that they yield on a busy server.

## Many nodes and servers

Each node kept two connections to every address in `--tables`, with 10 notices and 8 keepalives a second on each. It now closes those
to servers without a log (74e0748). An idle cluster of 200 nodes and 9 table servers, alternately on a loaded machine, used 9.8, 10.0
and 9.7 cores before, and 5.5, 5.6 and 6.0 after.

The log threads' time per commit grows by about 0.45 µs for each table server, probably because each follower's copy of a record is
filtered separately. Routing each mutation once per record is not built, and would be needed near 100 servers.

## Open

- Small neighbors on different servers are never merged.
- Placement knows nothing about racks, zones or disk capacity.
- Every change logs the whole topology. [scale-out.md](scale-out.md) has its cost.

## Log trimming and throttling with full or stalled disks

Older records are discarded once two connected replicas of every shard have flushed them. While a shard has fewer, the log grows without limit.
Even with a small retention, up to 4 GiB or 1,048,576 records are kept for any other server that still needs them.

A full log disk gives up its oldest segment for each one that it needs. While most log disks are full, no election succeeds, so every node
trims the records that all servers with shards have flushed. While full log disks prevent commits, the log is not kept for a
server that has been disconnected for `--dead-server-timeout`, and that leader does not keep it again while a server is dead. If a shard then lacks two connected replicas, grow the log disks.

Commits wait while the second-best connected replica of some shard has more than 32 MiB of log left to apply. One slow server of
three therefore slows nothing, unless it is a lagging log member.
A replica that is connected but stalled or failing counts as lagging, and `tillerkv status` names
it. After 500 ms without progress it permits 2 GiB instead, unless all connected replicas of a shard are stalled.
If the second-best replica is far behind, as after a restart, commits proceed at half of its apply rate until it has caught up.
A replica that has reached no log replica with newer records for 2 s counts as disconnected, and throttles nothing.
Nor does a replica whose next record has been trimmed.

Commits are also limited to 8 MiB/s while a shard is moving away from a server whose free disk space has halved within the last
one to two minutes and which holds over twice the mean size, if that is true of most of the shard's replicas.
The moves can then end before the disks are full.
