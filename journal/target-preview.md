# A first run of the target with actor hosts

## Question for separate machines

With proxies, message budgets, log-only servers, the relay, the staged leader and actor hosts together, which rate do 10,000,000 actors on 200 engines hold, and what limits it?
One machine cannot tell: its 32 cores end near 300,000 commits/s for servers and clients together, and loopback hides the cost of packets. Does `bench.scale hosts` reach a verdict there by itself?

## Setup

The build was b1a0d9ec, on 43 machines with 8 vCPUs in three zones: 3 log-only servers, 9 row servers, and 31 machines with 6 or 7 nodes and engines each, one of which also led.
A short load on 46 machines showed that their hosts took 0 to 63% of the CPU time. The worst three were left out, and the best became table servers. That changed within minutes: one row server went from 2% to 60%.
Each figure is of one run, and no run was verified, because engines had failed calls (below). The cluster cost 49 core-hours.

## Where the time goes

Shares are cores of 8: tillerkv's threads / the two tunnel processes / taken by the host / idle. "Finished" is for half of the engines, 90% and the last.

| Phase | Took | Limit | Finished | Leader's machine | Busiest row server | What limited it |
| --- | --- | --- | --- | --- | --- | --- |
| Load 10,000,000 actors | 50 s | 15 s: 4 GB through one link | 49.4; 49.7; 49.8 s | 3.4 cores busy | 4.5 cores busy | All rows went to three servers. A commit waited 845 ms in the leader's queue |
| Start 200 hosts, until every group has an owner | 0.5 to 0.7 s | About 0.05 s | 0.32; 0.63; 0.74 s | | | Not traced. Opening sessions took 30 to 58 s before |
| A commit at 100,000/s, 20 s after the load, 80% cache misses | Typical 624 ms, slowest 1% 6.7 s | 19 ms, of the floor program | The p99: 6.7; 11; 13 s | 2.9 / 1.3 / 0.9 / 2.6; 34,000 packets/s | 4.7 / 1.7 / 0.2 / 1.2; 98,000 packets/s | Three row servers had nearly all shards. A read took 203 ms |
| The same 75 s later, 73% misses | Typical 176 ms, slowest 1% 2.4 s | The same | The p99: 2.4; 9.8; 28 s | 3.1 / 1.5 / 0 / 2.8; 69,000 packets/s | 3.2 / 1.6 / 0 / 2.7; 91,000 packets/s | The tunnels of all nine row servers, with 25,000 to 91,000 packets/s each, while 72 shard copies were still running. A read took 267 ms |
| 100,000/s with 500,000 actors on balanced servers, Zipf 0.2, 18% misses | Typical 69 ms, slowest 1% 273 ms | The same | The p99: 273; 321; 354 ms | 2.6 / 1.4 / 0 / 3.4; 50,500 packets/s | 1.3 / 1.2 / 0.4 / 4.7; 25,000 packets/s | The leader's packets. Of a mean 63 ms, 2 were in the node, 6 in the leader's queue and 22 in the log |
| 200,000/s offered to those actors, Zipf 0.6 | **84,000/s**, typical 8.7 s | 377,000/s | The p99: 51; 54; 57 s | 3.5 / 1.5 / 0.4 / 2.3; 56,500 packets/s | 1.0 / 0.9 / 0.3 / 5.3; 12,800 packets/s | The `lease` thread was running or queued all the time. A fifth of the attempts conflicted, and 613,000 actions were abandoned |

The tails are the engines with the most popular actors, and those whose hosts took up to half of their machine. Each engine machine's six or seven engines add 13,000 to 23,000 packets/s, also to the leader's.
The log members stayed at 8,000 to 10,400 packets/s, the leader sent 1.2 to 1.7 times the log's bytes with replies included, and the first two overloads caused no election. One followed during the load of the smaller data set, 3 s after the start of the cluster.

## What it found

1. **The leader sent every node about 90 announcements a second**: 14,900 data segments/s on 160 connections that carried no request, and 9,400 acknowledgements back, half of its machine's packets.
   Its own node received each announcement, and handed it to the `Announcer`, which then recomputed all credits. Under a backlog these had changed again. Each announcement also made both standbys announce to all nodes.
   The loop exists in 0.4.0 too. The leader now ignores its own announcement, and sends no increase of credits below a quarter. `ChangingBacklogsCauseFewAnnouncements` fails without the two changes, but the simulator shows only twice the rate, not nine times.
2. **Reads had no packet budget.** While caches are cold, each action costs a row server a read and a subscription, each in a packet of its own.
3. **A load through commits leaves the rows on three servers**, which then copy them out at about 5 MB/s each, because they are saturated.
4. **A trade of two keys failed with the error for an expensive reservation**, because slow reads made its function look long.
5. **A proxy ran on the leader's machine.** The leader now prefers other machines.
6. **An engine spends 300 to 390 µs on each commit, and its node about 250**, at 500 commits/s each. At that rate nothing is batched, and a wake-up on these machines is dear. Tripling the rate would take 5 of a machine's 8 cores, unless batches form.
7. **Overload with popular actors does not keep its goodput.** The data set was 20 times smaller than the target's, so its busiest actors were 3 times as busy.

`bench.scale` started 212 servers, loaded them, and ran its phases by itself. When an engine reported a failed call, all 43 machines stopped within 20 s, and kept the earlier summaries.
For the next run: select table machines by a short load, wait until no shard is moving after the load, and fetch less than 1.4 MB from each machine.

## Question for a second run

After the fixes for findings 1, 2, 4 and 5, compressed batches and log records, and a wait for the shards to spread, which rate does the same size hold, and how long do players wait after a failure?

## Second run

The build was db2c88c5, with the same layout on a new cluster, whose hosts took little CPU time: at most about a tenth of the table servers' and the leader's. It cost 60 core-hours. Each figure is of one run of 34 s, which started with cold caches.

| Phase | Took | Limit | Finished | Leader's machine | Busiest row server | What limited it |
| --- | --- | --- | --- | --- | --- | --- |
| Load 10,000,000 actors | 31 s, and about 135 s until no shard moved | 15 s | 30.8; 31.0; 31.2 s | | | The rows start on three servers |
| Start 200 hosts, until every group has an owner | 0.13 to 0.47 s | About 0.05 s | 0.06; 0.10; 0.17 s before the third phase | | | The groups were balanced after 1.7 s |
| A commit at 100,000/s, 71% misses | **Typical 16.7 ms, slowest 1% 28 ms** | 9 ms, of the floor program at 60,000/s | The p99: 28; 45; 80 ms | 2.4 / 1.3 / 0 / 3.9; 35,000 packets/s | 1.4 / 1.3 / 0 / 4.6; 40,500 packets/s | Of a mean 14 ms, 1.6 were in the node, 0.8 in the leader's queue and 4.8 in the log. A read took 3 ms |
| 200,000/s, 59% misses | **Held. Typical 28 ms, slowest 1% 85 ms** | 19 ms | The p99: 85; 123 ms; 8 s | 3.4 / 1.4 / 0 / 2.7; 37,800 packets/s | 2.1 / 1.5 / 0 / 3.4; 71,000 packets/s | Of a mean 25 ms, 1.8, 2.1 and 9.0. The last engine had 13% aborts, so probably the most popular actor |
| 300,000/s offered, 51% misses | **223,000/s**, typical 577 ms | 377,000/s | The p99: 29; 36; 42 s | 4.2 / 1.5 / 0 / 1.7; 37,400 packets/s | 1.9 / 1.3 / 0 / 4.0; 40,500 packets/s | The leader's machine. Its `lease` thread ran for 74% and was queued for the rest, beside six other engines that took 2.6 cores. It received 103 MB/s and sent 100 |
| Verify | 4.6 s | | | | | |

The peak is thus twice that of 0.4.0 with 200 engines, which was stateless and ran on other machines, and three quarters of the target. The log members stayed at 12,200 to 13,200 packets/s, and the leader sent about 1.1 times the log's bytes. There was no election without a fault, not even in the overload.

**Faults at 180,000 commits/s miss every goal.** Five kills and five pauses of the leader with its engine, the loss of the leader and both standbys, a paused zone and a lost table server followed each other every 8 s. The plan's own interval is 20 s.

| Fault | Stall of the median engine; of the worst, ms | Lease ended, worst engine, ms | Player wait, ms | Other players' p99 on the median engine, ms |
| --- | --- | --- | --- | --- |
| None | 17 to 33; 44 | | | 62 to 138 |
| The first kill, pause and kill | 179, 144, 75; up to 389 | 790 to 1,480 over all kills | 1,780; 1,000; 1,670 | 2,200; 270; 2,140 |
| The later kills | 120 to 158 | | 4,200 to 39,000 | 11,000 to 16,000 |
| The later pauses | 403 to 496; up to 600 | 810 to 1,610 over all pauses | 1,300 to 49,000 | 1,200 to 17,000 |
| Leader and standbys; zone | 344; 66 | 2,020; 1,710 | 27,000; 20,000 | 20,000; 16,000 |

The cluster had only a fifth of its capacity to spare, and did not drain one fault's backlog before the next. It committed 165,000/s over the phase. No healthy lease ended, and no action was abandoned or left without an outcome.

Afterwards every item existed once and the gold was conserved, after 42.2 million commits. 214 runs of engines had failed calls, so they had not recorded their sums, and the script's verdict was negative.
With the increments from their reports added by hand, the state counters were exact. The checksum of items and wallets could not be completed that way.

## What stands in the way

1. **The deciding thread takes 3.2 µs for each commit**, against the goal of 1 ([staged-leader.md](staged-leader.md)), and shares its machine with engines. That bounds the rate, and so the spare capacity that every recovery needs.
2. **Popular actors fall behind and stay behind.** The slowest 1% waited for tens of seconds while the median stayed near 100 ms. The cause was not traced in this run; foreign writes that discard a pipeline are the known one.
3. **A paused leader with a backlog is replaced only after 300 ms**, since load must cause no election ([false-elections.md](false-elections.md)). That is the stall of 400 to 600 ms of the later pauses.
4. **A kill stalls the worst engine for about 300 ms**, although the successor serves after 45 to 130 ms. Untraced; all 200 nodes then send directly, one batch in 20 ms, from a small window.
5. **Trades failed with the error of the reservation budget**, 843 times, because finding 4 had not been fixed. It is now ([reservation-budget.md](reservation-budget.md#small-transactions-are-exempt)).
6. **An engine still takes 230 to 310 µs for each commit.**
