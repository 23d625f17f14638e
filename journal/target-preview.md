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
