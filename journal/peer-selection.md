# One detector for every choice of a peer

## Problem

Five components decided for themselves when a peer had failed: the client's hedge and its node selector, the route to the leader,
the read router and the log follower. The leader used connection timeouts. Each had constants tuned on loopback, and gaps between them:

| Fault | Before |
| --- | --- |
| The client's node is paused | Commits waited for the idle timeout of 300 ms; 340 ms on separate machines |
| The connection delivers only from the node | 30 s: keepalives counted as life, and the selector's probes are timed by the node |
| The client returns to its first address while a commit waits at an isolated node | 10 s: only the active connection was checked |
| Only one node reaches the table servers | 0.7 s plus 0.2 s for each node tried |
| No fault | Every node sent an empty read to every idle replica 4 times a second: 2,400 per node with 600 table servers |

## Decision

`FailureDetector` was written for the lease holder, which it pings continuously. A client cannot afford that, nor a node with
600 table servers, so it gained a mode that monitors a peer only while it owes a reply, with the first ping at half the timeout.
[The last section](#the-resulting-timeouts) lists the users. `Avoidance` replaces three separate return delays.

| Choice | Reason, or what happened otherwise |
| --- | --- |
| Only replies count as arrivals | Keepalives, node lists and broadcasts also come from a peer that receives nothing |
| The peer acknowledges received bytes | A ping waits behind a large request. The sender's own queue shows nothing, because the kernel buffers megabytes |
| The client copies reads at 20 ms and moves at 70 ms | A move ends watches and subscriptions. The 50 ms exceed the interval of the acknowledgements |
| Every move resends all pending requests | A second monitor for the old connection would cost more, and pipelined commits on two connections would overtake each other |
| The search for a node grows fourfold every 38 ms | One silent candidate cost another 300 ms. It does not grow during a TLS handshake, which shows a node that is only busy |
| A follower's ping only measures | A log replica that is cut off from the leader answers pings and delivers nothing |
| Pings slow to a quarter while the peer answers them but holds the request | The first version pinged every 10 ms through a whole outage |

## What the detector does not replace

It finds silence. Two mechanisms compare peers instead, and stay.

- **The hedge of a late read.** The detector learns noise, so a replica that runs 5 ms in every 50 would teach it a timeout above 45 ms.
  For a read the right reaction is the opposite, and a wrong one costs one copy. The detector adds what the hedge lacked: the reads of a
  suspected replica move whatever the hedge budget and the other replicas' backlogs. This is reasoning; the variant was not built.
- **The client's probes through other nodes.** A node that is cut off answers pings. The threshold fell from 200 to 100 ms, and a round probes
  3 other nodes, then up to 64 for reads. The cost is one burst of connections per client when a shard is down everywhere. The leader's
  check never goes wide, since that burst would hit a slow election.

The leader does not ping nodes: their reports arrive ten times a second anyway. The watch router keeps its own 2 s rule.

## Wrong guesses

- A new request was first made to restart the silence if an arrival had preceded it. One late acknowledgement and the client's probe then
  doubled a node's timeout: it relayed after 302 ms instead of about 200.
- Removing the idle reads was expected to change nothing else. `LargeReadTest.DoNotDelayAnotherClient` then failed, at 81 ms against 50:
  64 large reads were each copied twice. The old code had sent no copies there, probably because a slow idle read had raised the hedge delay.
  The estimate of a replica's backlog now includes the size of recent replies.
- With 100 ms for the first probe of the leader, the election after an idle leader's 300 ms lease made clients open connections. It is 225 ms.
- A strict snapshot left an isolated node after 507 ms, because the node expired probes only every 50 ms. It checks every 10 ms while it holds one.

## Results

Simulated, in `peer_selection_test.cpp`. The figures are the tests' limits, which held for 13 seeds.

| Case | Limit |
| --- | --- |
| Commit; the node is paused, or receives nothing | 100 ms |
| Commit at the old node when the client returns | 20 ms after the return |
| Snapshot; 1 node of 40 reaches the table servers | 500 ms |
| Snapshot; the client reaches 1 node of 40 | 200 ms |
| Commit; either direction between node and leader is blocked | 300 ms, without a move |
| Each of 6 table servers paused, slow, killed and restarted | 20 ms |

The simulator now checks P5 in every 32nd seed, with one fault at a time. 500 such seeds found no violation. Of 100, 4 failed
without the handover from a leader that is cut off, and 8 with the client's old threshold of 200 ms.

On real processes, `bench.failover --nodes 8 --actors 200000 --rate 15000` ran twice on a 32-vCPU machine at a load average of 60 to 80.
The noise is as large as the stalls, so these are no figures for the goal of 20 ms. Each cell has the median of 4 or 5 faults per run.

| Table server | Stall, ms | p99 before the fault, ms |
| --- | --- | --- |
| Paused | 44; 30 | 40; 29 |
| Slow | 38; 52 | 34; 35 |
| Killed | 38; 41 | 33; 34 |

An earlier run there at 30,000/s stalled for 33, 72, 273 and 471 ms with a paused server. That was not examined.

## The resulting timeouts

A process pings a silent peer. It suspects the peer after the minimum below, or after four round trips if that is longer, and waits longer after recent delays.

| Observer | Peer | Minimum | Reaction |
| --- | --- | --- | --- |
| Log replica | The leader | `--min-suspicion-ms` | Permits an election |
| Client | Its node | 20 ms | Copies reads, then moves |
| Node | The leader | 100 ms | After 100 ms more, relays through another node |
| Node | A shard replica, for reads | 12 ms | Reads from another replica |
| Node | A shard replica, for caches and watches | 300 ms; 1 s if it has just left another | Moves them to another replica |
| Shard replica, standby | The source of its log | 50 ms; 9 ms if a read waits | Follows another log replica |
| Leader | A table server that is about to throttle commits | 20 ms | Stops waiting for it |

A peer that answers pings but is slow is avoided for a while, which doubles with each repetition.
