# A filter for the checks of old snapshots

## Problem

The [conflict index](conflict-index.md) answers from a ring of about 100,000 `arcade` commits, which is a third of a second at 300,000 commits/s.
An older snapshot searches the sorted runs, at over ten times the cost. A backlog ages the snapshots, so overload made the leader slower. Conflict checks were 8% of its thread in a
closed loop, 19% on [overloaded separate machines](leader-machine.md), and 46% on one machine with a backlog of several seconds.

## Options

| Option | Assessment |
| --- | --- |
| A larger ring or slot table | Only moves the limit, and takes the common case out of the cache. Not built |
| A Bloom filter for each run | One cache miss for each run since the snapshot, and the ring's chains are still followed. Not built |
| **One blocked Bloom filter whose cells hold the period of their last write** | One cache miss for a key or a prefix, at any age. It is never cleared, and a period that wraps around only looks newer |

The filter can only say "not written". Any other answer leads to the exact search, so no decision changes.

## Result

`conflict_index_benchmark` with a history of 3,000,000 transactions, in ns of CPU time for each. It is one run of each build, at the same time on a loaded machine.

| Snapshot age, commits | Without | With |
| --- | --- | --- |
| 3,000 | 616 | **742** |
| 30,000 | 1,013 | 921 |
| 300,000 | 10,319 | 1,660 |

The price is 32 MiB and 0.13 µs for each commit, about 4% of the leader's thread. The `index` thread could maintain the filter instead, which needs atomic cells and was not tried.
By calculation, a sixth of the checks pass the filter at an age of 1,000,000 commits, so it does little for a transaction of 10 s at full load.
