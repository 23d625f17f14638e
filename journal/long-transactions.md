# Long transactions

## Problem

If a conflict check costs time in proportion to the snapshot's age, a few long transactions stop the leader. If the history
is lost with the leader, a failover aborts all of them.

Goals: with 100 transactions that each stay open for 10 s, batch p99 rises by at most 10%, and all commit, across a failover too.

## Method

`python3 -m bench.scenarios --threads 8 --steps long_baseline:20 long:20 long_failover:20`: 40 nodes, 2,000,000 actors,
60,000 actions/s, on one 32-core virtual machine, without data verification. Each long transaction reads 16 keys, 16 narrow
ranges and one range of 10,000 rows, none of which is written. A run has 101: the first one repeats.

The losing design is cc3bac4 with `TILLERKV_SCAN_COMMITS=1`. Standbys do not follow the log, and a check scans every write since
its snapshot. Only snapshots older than 50,000 versions scan, so that ordinary commits do not cause the failure.

## Results

One run each, on cc3bac4:

| | Scan, no standby history | Conflict index, standbys |
| --- | --- | --- |
| Action p99 | 9,068 ms | 20 ms (12 ms without long transactions) |
| Abandoned actions | 286,243 | 0 |
| Long transactions that commit | 26 of 101 | 101 of 101 |
| The same, with the leader killed while all are open | 4 of 101 | 101 of 101 |

p99 in ms, without and with long transactions, on 31ea22a. The first two columns are interpolated in histogram buckets that
double in width, over the 10 s in which the long transactions commit. All 101 committed in every run.

| Order | Leader's queue | Log replication | Action |
| --- | --- | --- | --- |
| Baseline first, busy host | 2.0, 4.8 | 3.9, 6.7 | 9.3, 17.2 |
| | 1.6, 2.7 | 3.6, 5.4 | 8.7, 13.4 |
| | 7.5, 3.7 | 14.9, 6.8 | 41.5, 29.0 |
| Baseline second, quiet host | 2.0, 1.6 | 4.0, 3.5 | 10.4, 7.2 |
| | 1.7, 1.3 | 3.7, 3.2 | 8.7, 8.3 |

The first pairs suggested a rise of 50% or more. In that series the virtual CPUs waited 211 s for the host, and the baseline
itself varied fourfold. With 15 s of waiting and the order reversed, the runs with long transactions were the faster ones.

## Choice

The conflict index with standby history. **The limit of 10% held on the quiet host, but the variation between runs is larger
than 10%**, so these runs cannot exclude a small rise. By the microbenchmark in [conflict-index.md](conflict-index.md), a check of
33 old ranges takes 0.3 to 1.3 ms. Ten per second occupy about 1% of the leader's time, which is where a p99 starts to move.
