# Scale-out

## Problem

Sharding had run only with under 100 MB, and the row store with a few GB. The targets were 200 GB on many small servers, 24 larger
servers, 200 nodes, and an estimate for 30 TB. [earlier-sizing.md](earlier-sizing.md) has the resulting figures and commands.

## The machines limit most results

All runs used AMD EPYC virtual machines on shared hosts, with up to 44% stolen CPU time. Their network is a user-space tunnel.
One pair of machines carried 20 to 230 MB/s, depending on the pair, and the tunnel took about as much CPU as the servers. A TCP
connect took 2 to 3 ms between idle machines. The log and the first leader were put on machines with fast links. Each figure is
one run unless it says otherwise, so there are no alternating comparisons.

## Bulk load

2,000,000 actors with 100 KiB each, into an empty cluster of 60 table servers.

| Run | Observation | Change |
| --- | --- | --- |
| 1 | 60 MB/s, bounded by one link. The first three servers took every write. One of them lagged, so it was not *eligible*, and the planner never moved a shard away from it. Stopped | A lagging server is a valid source. Commits slow down while disks fill faster than shards leave (d8cd5c1) |
| 2, start | 130 MB/s. Free space on the first three fell from 25.6 to 12.8 GB in 35 s. The limit then held for about 70 s, and their free space never fell below 6.6 GB. Moves started at 11 per second | |
| 2, minutes 3 to 8 | 85 to 120 MB/s. After 38 GB, the servers had copied 123 GB, with over 300 moves pending at all times. Load was a sample of 1 s, so every guild that was being written looked like a hot spot, and a move takes 60 s | Balance by a 20 s average (b2d60e9). All servers were restarted with it: copying fell from 500 to 15 MB/s, and pending moves to about 15 |
| 2, rest | 95 to 120 MB/s. 13 servers were added at 60 GB, because disk use peaked at 3 times a server's data | |

The loader writes guilds in a scattered order since d8cd5c1. A load in key order was not measured.

- **Wrong guess: the window of batches in flight bounds the load.** Three times the window gave 425 instead of 445 transactions/s.
  The leader's links were the limit.
- **Not built: finishing a move without history.** It would end the first phase sooner, but leaves old snapshots with fewer
  replicas, and the last of three moves would still wait.
- **Fixed since ([log-catch-up.md](log-catch-up.md)): a log replica that falls behind a saturating load stays behind.** It is refilled through the leader, 1 MiB per round
  trip, and the log is trimmed faster than that. For most of the load, new records were on two of three replicas, and `status`
  listed no problem.

## 200 GB, first attempt

The goal was missed. Each server had 8.5 GB of rows on 25.7 GB of disk, which was too little.

| Run | Result |
| --- | --- |
| 12 nodes on 3 machines, separate clients | About 27,000/s, with 6 leader changes. The tunnels of the node machines were the busiest processes |
| Each of 5 clients beside 2 nodes, the leader alone | 59,000/s for 25 s, with the table servers at 43 to 100% CPU. Then two replicas of a shard stalled their writes, and commits stopped for 2.3 s |
| The same, 2 minutes later | About 39,000/s, scaled from 4 of 5 clients. Over 100 moves for load were pending. Disks filled, and the limit for filling disks slowed commits that were not the cause |
| A server killed and its data deleted | About 22,000/s, scaled likewise, with a stall of 11 s. 34 replicas, 8.9 GB, went to 20 servers: 16 within 13 s and all within 77 s |
| Drain | Refused with `out_of_space`, because two replicas of some shard had full disks. Not measured |
| A server added | It had received 4 shards after 4 minutes. Not run to the end |
| 30,000/s after 66aca12 and 6fb5dce | Held for 15 s, until the first fault. Stalls: SIGTERM 2,080 and 2,479 ms, SIGKILL 2,226 and 1,320, pause 3,135 and 6,946. Full disks still refused commits, so these do not measure elections |

The reports of the other runs in this period were empty or lost. 18 servers had a full disk at some time.
`status` twice reported a shard without a readable replica; the cause was not examined. The final scan read every actor: each item existed
once, and the gold was conserved. The state counters could not be checked: they summed to 14,244,176 against a recorded 7,219,163,
because 13 interrupted or failed parts had not recorded their increments. The archive rows are not verified.

| Problem | Change |
| --- | --- |
| A copy could fill the last write buffer, and a flush request could wait with the write lock | Copies pause, and the request waits without the lock (66aca12). Found by reading the code; not confirmed as the cause of the stalls |
| Moves for balance had no cluster-wide bound and ignored free space | At most 12 copies, and none to a disk that is half full (6fb5dce) |
| The limit for filling disks applied to servers with an ordinary share | Only above twice the mean size (6fb5dce) |

These three came after the disks were full, so their gain is not measured, nor was the bulk load repeated with them.

The root cause was universal compaction's need for free space; [compaction.md](compaction.md) replaces it.

## 200 GB, second attempt

Commit 99eec51, on 47 table servers instead of 73, with the same disks. Links among the leader and the log members carried 100 to
230 MB/s, and links from them to the first client machines 45 to 80. All traffic used `--zipf 0.4`. [earlier-sizing.md](earlier-sizing.md) has the figures.

| Run | Result |
| --- | --- |
| Small data, 60,000/s for 80 s | Held. The 1-core machines were 51% busy (median), of which the server took 14 points; the rest is mostly the tunnel |
| Small data, 9 leader faults at 20,000/s | One machine's schedule was 5 s early by a mistake in the script, so only the first six faults count. The last three showed 63, 451 and 443 ms. Verified |
| Load | 2,057 s, with 28 GB of moves. The first three servers fell to 9.8 GB free. `status` showed a lagging log member in 51 of 412 samples, up to 22 s behind, on machines with up to 39% stolen time |
| 60,000/s for 240 s, starting 34 s after the load | Held. Moves for load copied 17 GB in the first 100 s, and the median window p99 fell from 77 to 36 ms once they ended |
| 60,000/s for 520 s, with a rebuild, a drain and an addition | Held; one of five clients started 20 s late. The worst 10 s averaged 57,500/s, and the longest stall was 974 ms. The clients' p99 over the run was 0.2 to 1.4 s |
| 9 leader faults at 20,000/s | No difference from small data. Recovery took at most 700 ms |
| Verification of these three runs | Passed in 270 s, with 83,278,844 increments. The archive rows are not verified |
| A second, concurrent verification with 18 threads | **Failed** with `transaction_too_old`; see below |
| 67 GB of memory, 60,000/s for 150 s | Held, at 83% CPU (median). The median window p99 was 1,168 ms in the first 10 s, about 120 until 60 s, and 49 at the end. Not verified |

No disk filled, and no sample of `status`, taken every 5 s, showed stalled row writes or a shard without a readable replica. In the
first attempt `status` counted a replica with a full disk as unreadable, which 4bed56a changed; that is the likely cause of its reports.
The destroyed server was a SIGKILL and the deletion of its directory.

A pinned snapshot could fail during a move. An incoming replica refuses a version from before its copy with `transaction_too_old`, and
the read router waited only 1 s for the other replicas before it returned that error. The second verification probably delayed them for
longer. That refusal is now final only when every replica has given it. A unit test shows the fix; this run was not repeated.

Open:

- **A rebuild has no cluster-wide limit.** It started 38 copies at once. The machines were already about 70% busy, and the two that were
  examined had no idle time for 50 s. One did not answer `status` for 2 s. A drain runs 12 copies and stayed within twice the latency.
- Moves start when the traffic starts or stops: 17 GB and 11 GB here.

## Peak throughput

Closed loop on table servers of 4 cores. The clients' 2,000 actions in flight warmed the cluster; 6,000 were measured for 60 s.

| Table servers | Nodes | Commits/s at 2,000 | At 6,000 | p50 and p99, ms | CPU of the log members | Leader's commit thread |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 15 on 5 machines | 76,600 (at 3,000) | 81,100 | 71, 176 | 91 to 93% | 40% |
| 24, before b2d60e9 | 15 on 5 machines | 47,100 (at 3,000) | 77,000 | 71, 174 | 32 to 57% | not sampled |
| 6 | 12 on 3 machines | 59,800 | 95,400 | 81, 189 | 52 to 66% | 51% |
| 12 | 12 on 3 machines | 47,000 | 89,700 | 69, 142 | 51 to 55% | 46% |
| 24 | 12 on 3 machines | 53,100 | 91,400 | 75, 133 | 41 to 55% | 44% |

Three servers are bounded by their CPU. From six on, no thread of tillerkv was saturated. Each log link carried 45 MB/s, of the 83
to 96 MB/s that it carried alone, and the leader's machine sent about 145 MB/s. The likely limit is the latency of the tunnels; more
than 6,000 actions in flight were not tried, so these are lower bounds. These runs were not verified. In the second row the lease
had moved 10 times and ended on a machine with 45 MB/s links, and 130 moves were pending.

Followers gather on one or two log members: their log threads used 39%, 12% and 12% with 12 servers. A follower leaves a source
that stalls for 50 ms and has no reason to return. That thread is a candidate for the next limit.

## 200 nodes

Ten nodes on each of 20 machines, and 9 table servers. Each stall is the worst of 200 home nodes.

| Run | Result |
| --- | --- |
| 60,000/s | Not held: 42,600/s. A leader's own traffic delayed its pings beyond 25 ms, so it handed the lease over, 18 times in 80 s, mostly to machines whose links cannot carry the log's 30 MB/s. Between two early handovers the cluster committed about 75,000/s |
| 60,000/s with 2174ac5, which waits 30 s below 100 ms | Not held: 46,100/s, with 9 handovers that no fault caused. Stalls of two faults each: SIGTERM 1,453 and 1,853 ms, SIGKILL 1,148 and 1,739, pause 845 and 947 |
| 20,000/s | p50 53 ms. One of three client machines ended with a backlog, and its fault report was lost; the table has the other two |

| Fault at 20,000/s | Stall, ms | Recovery, ms |
| --- | --- | --- |
| SIGTERM | 384, 434, 344, 687, 381 | 100, 0, 0, 6300, 500 |
| SIGKILL | 420, 464, 397, 484, 357 | 2000, 800, 100, 1100, 100 |
| Pause | 752, 616, 765, 727, 762 | 3100, 500, 2200, 700, 3500 |

All stall goals are missed. A commit took 17 to 35 ms on these machines even at a low rate, and one node's share on one client
machine is only 33 actions/s, whose random gaps alone reach about 300 ms. These stalls are therefore upper bounds, and do not separate
the product from the method. The data verified after all three runs.

## Thousands of shards

`build/release/topology_benchmark`, two runs on a loaded machine, in ms of CPU time.

| Shards, servers | Topology | Planning round | Leader appends it | Node parses it |
| --- | --- | --- | --- | --- |
| 300, 60 | 19 kB | 3.0, 2.7 | 0.5, 0.5 | 0.3, 0.3 |
| 1,500, 100 | 91 kB | 57, 45 | 2.7, 2.3 | 1.5, 2.1 |
| 3,000, 100 | 180 kB | 29, 19 | 5.3, 5.8 | 3.5, 5.7 |
| 30,000, 200 | 1.8 MB | 215, 166 | 83, 128 | 72, 70 |

The round with 1,500 shards is probably slower because its placement is less even, so that more moves start.

| Problem | Choice (b2d60e9, d8cd5c1) |
| --- | --- |
| Planning ran on the commit thread four times a second | It runs on its own thread, from an immutable view. The result is dropped if the topology has changed |
| Every election and change transfers the whole topology, so both grew with the data | A shard is split by size only above 1/1,024 of the data. 30 TB then has at most about 2,000 shards of 15 to 30 GB. Copies are incremental, so their size costs only granularity. Deltas would keep small shards, but change the log format, the election and every follower |
| A log replica copied and serialized the topology for each follower and subscriber | It reuses the bytes. Not measured by itself |
| The commit limit was recomputed over all replica sets for each status | At most once in 2 ms. Not measured by itself |

A change still occupies the commit thread for about 3 ms, and each log member sends about 100 kB to every node and server.
