# Shard placement, trimming and throttling

## Problem

The leader must spread shards, replace servers and bound the apply lag, with no state but the topology, and without slowing a
failover. The rules are in `docs/sharding.md`. The planners are pure functions of the topology and the servers' reports.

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

## Open

- Small neighbors on different servers are never merged.
- Placement knows nothing about racks, zones or disk capacity.
- Every change logs the whole topology. [scale-out.md](scale-out.md) has its cost.
