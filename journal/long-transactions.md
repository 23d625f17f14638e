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

On cee6a23 without its write thread, on an idle machine: three clusters, each with the steps long, baseline, baseline, long. Each
cell has the two steps of its kind. All 101 committed in every run, and verification passed.

| Cluster | Leader's queue, without | With | Log replication, without | With | Action, without | With |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.4, 1.8 | 1.9, 7.9 | 3.4, 3.9 | 3.8, 12.5 | 9.6, 12.6 | 7.4, 159.9 |
| 2 | 1.0, 1.5 | 1.6, 5.6 | 2.0, 3.3 | 2.9, 4.8 | 5.4, 5.4 | 5.0, 17.5 |
| 3 | 2.0, 1.2 | 3.9, 1.7 | 3.3, 2.9 | 3.9, 3.7 | 7.7, 6.2 | 10.0, 15.0 |

The median p99 of a batch's replication rose by 17%, and that of the queue doubled. The last step was mostly the worst, and the
order was the same in all three, so a cause that depends on the cluster's age, such as a compaction, is not excluded.

The checks are too short to explain it. In a profile of 7 s in which long transactions committed (136b771, a loaded machine), the
searches of old runs took about 25 ms: 0.35 ms for each transaction, and 0.35% of the leader's time. The cause was not found.

One more pair at 837d762, on a slower VM with the baseline first: the replication p99 rose from 7.7 to 13.7 ms. All 101 committed, and did so
again with the leader killed.

On 18c2e1c, on an idle machine, with the order reversed: baseline, long, long, baseline. All 101 committed in every run; the data was not verified.

| Cluster | Log replication, without | With | Action, without | With |
| --- | --- | --- | --- | --- |
| 1 | 2.0, 3.0 | 3.6, 2.9 | 5.8, 6.7 | 8.4, 6.5 |
| 2 | 2.0, 2.0 | 2.4, 2.0 | 4.5, 4.3 | 5.9, 4.2 |
| 3 | 2.3, 2.0 | 3.1, 2.0 | 4.7, 4.4 | 6.0, 4.3 |

The first step with long transactions was 20 to 79% above the baseline before it, and the second no higher than the baseline after it. That fits a cause that
depends on the cluster's age, but does not prove one.

## Choice

The conflict index with standby history. **The limit of 10% is not shown**: it held in two pairs of runs on 31ea22a and three of six on 18c2e1c, and was exceeded
on cee6a23, and runs of one kind differ by more than 10%. The next step is a run with the steps in random order and finer histograms.
