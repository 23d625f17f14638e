# Batches, pacing and proxies between the nodes and the leader

## Problem

With 200 engines at 60,000 commits/s on separate machines, the leader handled 65,000 packets/s, and the median commit took 32 ms. The peak was 103,000 commits/s, against 207,000 with 40 engines.
No thread was saturated. Each node sent at least one batch in each round trip, so the leader's packet rate grew with the node count, and each request and reply was a frame of its own.

## Question for separate machines

Which of pacing and proxies gives the lower latency and the fewer packets at the leader, with 200 nodes and with 40? Loopback cannot tell, because a packet costs almost nothing there.

## What was built

Both designs, behind cluster version 5, on top of one frame for each batch in each direction (`proto/batch.proto`).

| Mechanism | Rule |
| --- | --- |
| Pacing | The nodes on the direct path share 10,000 batches/s. A node may send a burst of three, so that the window of a new route still doubles in each round trip. Below a round trip of 3 ms it does not apply, like the older limit of [flow-control.md](flow-control.md) |
| Proxies | From 64 nodes on, the leader names about 12, by rendezvous hashing within each zone. A proxy and the leader exchange at most one frame in 2 ms in each direction, and the nodes of one proxy share 4,000 batches/s |
| Identity | A proxy only concatenates batches. The leader attributes each to the node's own connection, so credits, reports, reservations and `ContactClock` see no difference. Announcements stay on that connection, and a node reaches a successor directly |
| Change of path | The node raises its path number and sends all unanswered requests again, with its window intact. The leader replies on the path with the highest number and drops the others' batches |
| Slow proxy | While it awaits replies, a node sends a probe every 10 ms, which the leader's I/O thread returns. After 24 ms plus a direct round trip it pings the leader directly, and leaves the proxy if the probe is still missing 8 ms after that ping has returned |
| Replacement | The leader replaces a proxy that most of its nodes do not use |
| Bulk traffic | A node with more than 256 KiB in flight is direct, so that it delays no other |

Three hazards shaped the protocol:

- A restarted leader gives out the same peer IDs again, and request IDs are small numbers in every node. A late batch could then have delivered one node's outcome to another. A proxied batch therefore also names its node's incarnation, and replies follow the proxy's ID of the connection.
- A proxy that reconnected to the leader would lose batches while later probes succeed. It closes its nodes' connections instead.
- A timeout on replies cannot tell a slow proxy from a slow leader, and 200 nodes that went direct would bury an overloaded one. Comparing the two paths can: `SlowLeaderMovesNoNodeToDirectPath`.

## Results on separate machines

The machines were 3 log-only and 6 row servers with 4 cores, 3 machines with 8 cores and one node each, which alone could lead, and 25 with 4 cores for the other nodes and their engines, in three zones.
The load was `bench --cached-sessions --rate 60000` with 2,000,000 actors for 8 s, and was not verified. The build was 0a00d203 with the final rules for probes and replacement, but it lacked the staged leader and the budget for keepalives between nodes. It was patched to switch the rules while running, to keep one leader machine, and to hand over never.
"Neither" has the batch frames, but only the older limit. Runs are in the order in which they were made. Packets are those sent and received by the leader's machine.

| Nodes | Rule | Packets/s | Median, ms | p99 of the median engine, ms | Share of the two best log members' CPU that their hosts took, % |
| --- | --- | --- | --- | --- | --- |
| 200 | 12 proxies | 26,700 | 19.5 | 47 | 2, 17 |
| 200 | Pacing | 35,900 | 22.1 | 45 | 5, 7 |
| 200 | Neither | 37,800 | 36.1 | 90 | 9, 49 |
| 200 | 6 proxies | 17,500 | 28.4 | 76 | 13, 27 |
| 200 | Neither | 40,400 | 30.5 | 67 | 5, 41 |
| 200 | 12 proxies | 25,700 | 55.2 | 184 | 1, 43; and 26 of the leader's |
| 200 | Pacing | 37,400 | 25.7 | 49 | 8, 18 |
| 40 | Neither | 19,700; 17,800 | 25.5; 30.3 | 67; 89 | 10, 42; 32, 41 |
| 40 | Pacing | 29,800; 22,100 | 15.4; 20.4 | 38; 54 | 3, 8; 18, 35 |
| 40 | 6 proxies | 18,300; 13,100 | 17.3; 35.5 | 42; 102 | 11, 22; 8, 43, and 32 of the leader's |

In two of the runs with 200 nodes, 1 or 2 engines missed the start or gave no report, and in two others 15 did, so these had up to 8% less load.
Two earlier runs, with the first rule for pings, had 15.5 ms and 32,500 packets/s with 12 proxies while all log members were undisturbed, and 26.4 ms and 36,300 with pacing.
The log members handled 6,000 to 10,000 packets/s in all runs with 200 nodes, against 41,000 before; that gain is from [message-budgets.md](message-budgets.md) and log-only servers.

**The packet rates are clear, and the latencies are weak evidence**: they follow what the hosts took from the log members more than the rule. There were two runs of each rule, not three.
With 200 nodes, proxies have 28% fewer packets than pacing, meet the goal of 27,000, and had the two lowest medians. With 40, they had fewer packets too but no lower median, and pacing is within the budget. So the limit of 64 nodes stays, and pacing serves smaller clusters and the nodes that have left a proxy.
Six proxies halve the frames, but each node then waits twice as long for its turn: 3.2 ms against 1.0 in the first pair of runs.

In the simulator, with one-way delays of 0.7 ms and no TCP acknowledgements, 200 nodes at 60,000 commits/s give the leader 11,900 packets/s and a median of 10.7 ms with proxies, and 28,000 and 15.0 ms with pacing.
After a pause of that leader, the longest commit took 82 ms, and 5% of the commits of 300 ms were sent twice.

**This cluster could not hold 130,000 commits/s** with either rule: 80,000 to 115,000/s, with 31 to 104 ms in the log. Two of its three log members had lost 40 to 65% of their CPU time, and no thread of the leader was saturated.
A run at full size must therefore first replace the log members and the likely leaders whose hosts are busy. An idle machine does not show this; it takes load.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Ping after 10 ms plus two round trips, and leave 15 ms after its reply | Healthy proxies often exceeded that. At 115,000 commits/s, the leader handled 43,900 packets/s with 199 nodes on proxies | The ping follows later, and the margin is shorter, with about the same sum. The pings' own round trips raise the timeout. 35,200 packets/s in a similar overload |
| Proxies by hash alone | Some were on machines that lost half of their CPU time. Their nodes left and returned twice a second: 413 changes in 7 s, and only 170 nodes on proxies | The leader replaces them. 196 to 199 nodes were then on proxies, but there were still 100 to 440 changes in a run on these hosts |
| A large commit through the proxy, until its probe is overdue | By reading, it is sent twice and delays the proxy's other nodes | The rule for bulk traffic |
| Evaluating `ContactClock` at most every 2 ms | Not kept. Heartbeats arrive in bursts through a proxy, so the clock would lag a whole interval | |

## Compressed requests

At 300,000 commits/s the leader receives about 140 MB/s, half of what these machines carry in both directions. A node therefore compresses each batch with LZ4 once the leader paces it or names a proxy, that is from ten active nodes on, and the leader's I/O threads expand it.
With 12 nodes on one machine, cached sessions and 150 actions in flight, so with batches of very few commits, the nodes sent 390 bytes for each commit instead of 471 with random values, and 246 instead of 472 with JSON. That is one verified run of each.
The machine was too busy to measure the CPU cost. Compressing whole frames in the proxy would find more repeated keys, but would leave the direct path out, and was not built.

## What still grows with the node count

Each node measures its direct round trip about twice a second, and gets an announcement when the log's rate, its credits or the silent leases change: once a second, or ten times under a backlog. With 200 nodes that is 1,000 to 3,000 messages/s.
Keepalives on the connections to standbys, and to the leader behind a proxy, have a fixed budget.

## The end of an owner lease

A dead engine's lease with a TTL of 500 ms ended only 0.8 to 1.0 s after its leader had failed. In the simulator, 200 idle nodes take 527 to 609 ms, so the node count alone is not the cause. By reading, the time is the sum of these:

| Part | Duration |
| --- | --- |
| Until the successor serves | 10 to 60 ms |
| Until the second node through which the engine had renewed resends its copy of the last renewal, which restarted the TTL | Up to the rest of the stall: 100 to 195 ms in that run |
| The TTL | 500 ms |
| The median node's last heartbeat is this old | 50 ms |
| The commit of the end, and its notification | About 60 ms at that latency |

A copy now only disproves what earlier leaders have counted, which removes the second part. Counting every batch as a heartbeat would remove the fourth, but a long burst of batches would then advance the clock while renewals wait behind it, so it was not built.
