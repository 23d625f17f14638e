# Sizing figures from before zones and imports

These single runs of the `arcade` workload showed which limits to remove first: a load through the leader, the log's fan-out, the cost of a rebuild, and the traffic of 200 nodes.
Unless a section says otherwise, they had 2,000,000 actors. [scale-out.md](scale-out.md) has the decisions, and [size-tests.md](size-tests.md) the later runs.

## Throughput

### One machine

All processes share one 32-vCPU AMD EPYC VM, with 200,000 actors. Single runs of 8 s, each verified.

```sh
python3 -m bench.throughput --threads 8 --actors 200000 --steps concurrency:4096:14 concurrency:4096:8 \
  --cluster "--nodes 8 --tables $COUNT --table-arg=--version-retention=2"
```

| Table servers | Commits/s | p99 | Server CPU per commit | Of that, log threads | Leader's commit thread |
| --- | --- | --- | --- | --- | --- |
| 3 | 235,800 | 33 ms | 64 µs | 3.7 µs | Below 3.1 µs |
| 6 | 227,200 | 38 ms | 61 µs | 5.9 µs | 3.0 µs |
| 12 | 239,100 | 35 ms | 66 µs | 7.4 µs | 2.9 µs |
| 24 | 182,000 | 47 ms | 99 µs | 13.3 µs | 3.2 µs |

The leader's commit thread is 70% busy at 239,100 commits/s, or about 120 MB/s of log, so its *extrapolated* ceiling is 340,000.
With many servers the log members came first in these runs: each filtered every record once for each follower. Their threads
were about 80% busy with 24 servers, or an *extrapolated* 60,000 commits/s to 100 servers. A member now
[splits a record once](log-record-format.md) for all followers; these runs have not been repeated since.

### Separate machines

Table servers have 4 cores and 16 GiB. Nodes and clients run on separate machines of 8 cores. These runs predate the range cache
(014ce2e) and the leader's `index` thread (3be3623), and were not verified.

```sh
tillerkv table ... --read-threads 3
tillerkv bench --part "$INDEX/3" --concurrency 6000 --threads 6 --duration 60 --start-time "$START"
```

| Table servers | Commits/s | p99 | Limit |
| --- | --- | --- | --- |
| 3 | 81,100 | 176 ms | The table servers' CPU |
| 6 | 95,400 | 189 ms | Probably the network; no thread was saturated |
| 12 | 89,700 | 142 ms | The same |
| 24 | 91,400 | 133 ms | The same |

| Ceiling of the single leader | Commits/s | Log bytes/s |
| --- | --- | --- |
| Reached with `arcade` | 95,400 | 45 MB/s |
| Reached with transactions of 256 KiB, bounded by the links | 500 | 130 MB/s |
| *Extrapolated* from its commit thread, which was 44 to 51% busy | 200,000 | 100 MB/s |

## 200 GB

205 GB of incompressible data, 620 GB with replicas, on 47 table servers: 44 of 1 core, and 3 log members of 4 cores. Each had
25.7 GB of disk, of which the rows took about 55%. A locked allocation left 159 GB of memory in all, a quarter of the stored data.
The leader had a machine of 4 cores, and five more each ran a client and two nodes. The small data set is the same workload without
the archive, on the same table servers and leader but other client machines.

```sh
tillerkv table ... --row-cache-mib 1024 --write-buffer-mib 64 --read-threads 2 --copy-mib-per-second 20
tillerkv bench --cold-bytes-per-actor 102400 --load-only --threads 2
tillerkv bench --cold-bytes-per-actor 102400 --part "$INDEX/5" --rate 60000 --zipf 0.4 --threads 2 --start-time "$START"
```

The Zipf exponent is 0.4 instead of 0.6, because the hottest actor is serial and could not keep up at this network's latency.

| Figure | 205 GB | Small data set |
| --- | --- | --- |
| 60,000 commits/s | Held for 240 s, and for 500 s through the changes below | Held for 80 s |
| p50 and p99 of the median client | 29 and 83 ms | 28 and 74 ms |
| p99 of the worst client | 306 ms | 537 ms |
| Leader memory at that rate | 314 to 325 MB | 307 MB |
| Table server restart after SIGKILL, until it is current | 0.5 to 1.0 s when idle; 1.1 s under load | 0.6 to 0.9 s when nearly idle |
| Failover stall at 20,000 commits/s: SIGTERM | 78, 108, 137 ms | 86, 153 ms |
| SIGKILL | 112, 102, 113 ms | 166, 84 ms |
| Pause | 398, 470, 465 ms | 602, 480 ms |
| Verification of items, gold and state counters | Passed | Passed |

With 67 GB of memory in all, a third of one copy of the data, and `--row-cache-mib 384`, 60,000 commits/s held for 150 s after a restart
of every server. The median client's p50 was 40 ms, and its p99 960 ms including the cold start. That run was not verified.

| Change at 60,000 commits/s | Duration | Window p99: median, 95th percentile |
| --- | --- | --- |
| None | | 44, 91 ms |
| Rebuild of a destroyed server: 14.5 GB in 52 shards | 105 s, after the 60 s until it counts as dead | **135, 2,370 ms** |
| Drain of a server with 51 shards | 181 s | 65, 150 ms |
| Addition of a server | Not run to the end; it copies at the 20 MiB/s limit | 50, 128 ms |

A window is 10 ms of one client's arrivals. The rebuild misses the goal of twice the normal latency: the servers had no CPU left for it.

| Cost | Result |
| --- | --- |
| Load | 34 minutes, 100 MB/s, into 781 shards |
| Write amplification of the load | 5.1 bytes per replicated byte, including moves |
| Write amplification under `arcade` | 1.5 on the median server in a minute without moves; 7.5 over the first 240 s on all, with moves and the merges that the load left |
| Space amplification | 1.16 after the load and 1.14 after 740 s of `arcade`, including the history and the logs |
| Least free space on any server | 3.2 GB |

## Topology changes under load

60,000 commits/s on one 32-vCPU VM whose servers share one disk. Each of three verified runs adds a seventh table server, drains a log
member, then kills another. Two timeouts are shortened, so nearly all of each period is spent copying.

```sh
python3 -m bench.topology --actors 400000 --cold-bytes-per-actor 4096 --warm-up 10 --baseline 10 --timeout 42 \
  --cluster "--nodes 8 --tables 6 --table-arg=--version-retention=3 --node-arg=--dead-server-timeout=3"
```

| Change | Copied | Duration | p99 before, ms | p99 during, ms | Ratio; the goal is 2 |
| --- | --- | --- | --- | --- | --- |
| Add a server | 0.9 GB | 13 to 16 s | 5.1; 6.0; 10.3 | 15.8; 14.3; 10.5 | **3.1**; **2.4**; 1.0 |
| Drain | 1.0 to 1.1 GB | 12 to 14 s | 10.6; 8.4; 15.5 | 17.7; 16.9; 24.0 | 1.7; 2.0; 1.6 |
| Rebuild of a lost server | 1.5 to 1.6 GB | 7 to 8 s, including the 3 s | 5.8; 7.8; 6.5 | 22.4; 23.1; 17.0 | **3.9**; **3.0**; **2.6** |

Every change ended, the rate was held and no transaction failed, but an addition and a rebuild miss the goal. A rebuild needs spare
CPU: on a saturated machine its p99 reached 2 s. `--copy-mib-per-second` and `--copy-rows-per-second` trade duration for load.

On 40 node VMs with 4 vCPUs and 6 table VMs with 8, under `tillerkv bench --rate 60000 --zipf 0.4` (commit 1c5711c), a seventh server received its 14 shards of 5.4 GB in 212 s, and the p99
rose from 288 to 549 ms.

## 200 nodes

These figures are of a build with a fixed suspicion timeout of 300 ms.

### One machine

One 32-vCPU VM with 1,000,000 actors, verified. With 9 table servers it holds 30,000 commits/s (p50 3 ms, p99 44 ms). At 60,000 offered
its CPU limits it to 55,600, of which the leader's commit thread uses 0.3 cores. The faults ran with 3 table servers.

```sh
python3 -m bench.failover --nodes 200 --actors 1000000 --rate 30000 --count 5 --faults leader_sigterm leader_sigkill leader_paused
```

| Leader fault at 30,000 commits/s | Stall: median, worst of 5 | Recovery: median, worst | Goals |
| --- | --- | --- | --- |
| SIGTERM | 74, 85 ms | 100, 100 ms | 20 and 100 ms |
| SIGKILL | 87, 96 ms | 100, 200 ms | 50 and 250 ms |
| Pause | 352, 371 ms | 400, 500 ms | 400 and 1,000 ms |

A stall is the longest gap at any node. At 150 arrivals/s per node, random gaps alone reach about 80 ms (computed), so this method
cannot show whether the first two stall goals are met.

### Separate machines

Ten nodes on each of 20 machines, and 9 table servers. The cluster held about 20,000 commits/s (p50 53 ms), but not 60,000: most of these machines'
links cannot carry the log at that rate.

| Leader fault at 20,000 commits/s | Stall: median, worst of 5 | Recovery: median, worst | Goals |
| --- | --- | --- | --- |
| SIGTERM | 384, 687 ms | 100, 6,300 ms | 20 and 100 ms |
| SIGKILL | 420, 484 ms | 800, 2,000 ms | 50 and 250 ms |
| Pause | 752, 765 ms | 2,200, 3,500 ms | 400 and 1,000 ms |

The stalls include random gaps between one node's arrivals, of up to about 300 ms.

| Leader process | CPU | Sent | Received |
| --- | --- | --- | --- |
| Idle: keepalives, reports and announcements | 0.3 cores | 21 kB/s | 96 kB/s |
| At 20,000 commits/s, including the log | 0.8 cores | 26 MB/s | 11 MB/s |
