# Flow control between the nodes and the leader

## Problem

On separate machines the leader is limited by packets, not by work. Forty nodes that send each commit at once give it about
50,000 packets/s, and the median at 60,000 commits/s was 24 to 299 ms, depending on the leader's machine. Four appends in flight
were right for loopback, but at a round trip of several milliseconds each request waited for a free slot.

After a takeover, every node sent its whole credit at once, so the last node's first reply waited behind 39 backlogs. Credits
were equal shares, so one node with 50,000 returning sessions could use a fortieth of them.

## Design

| Limit | Derived from | Why |
| --- | --- | --- |
| Batches from a node: 80 divided by the active nodes, at least 2, in each round trip | The node times one request at a time; the leader counts the nodes that sent a request in the last second | The packet rate falls by itself when the leader slows down. Three nodes get 26 each, which is no limit in practice |
| Appends in flight: the shortest commit of a batch in the last 1 to 2 s, divided by 200 µs; 4 to 32 | The leader | A mean would grow with congestion, and add packets when they hurt most |
| Window on a new route: 4 requests for each batch, plus one for each reply | The node | The first round is about 320 commits for any number of nodes |
| Credits: max-min fair | A node reports its demand every 50 ms while it uses a quarter of its credits | Shares stay equal, and nothing is announced, while they suffice |

Validations outside a session have their own queue, window and round trip, and share packets with the commits. The window also grows
after 50 ms without a reply, because the leader may hold all of the first requests for a reservation or a client row.

## Options

| Option | Assessment |
| --- | --- |
| A fixed window of 2 batches | Delays commits with few nodes, where packets are no problem. Two commits that a reservation holds would stop the node. Not built |
| Evenly spaced batches, with a timer for each (98fc24f) | Gave the results below. On loopback a node set its alarm 0.56 times per commit, and the second of two commits waited on an idle node |
| **A token bucket, checked when a request or reply arrives** | The same rate without those timers. A reply always follows within a round trip, and a 10 ms timer covers held requests |
| One credit level for all nodes, raised while some are idle | Needs no report, but after a stall 40 nodes could each send the whole total. Not built |

## Results

Separate machines (6 table servers, 40 nodes, idle round trip from 2 ms), stateless, Zipf 0.4, 60,000/s for 12 s, alternately
before and after 98fc24f with the same leader machine. The data was verified after the series. Medians over the nodes, in ms:

| Leader machine | Median before; after | p99 before; after | Appends/s before; after |
| --- | --- | --- | --- |
| 1 | 33; 21 | 110; 39 | 260; 1,400 |
| 2 | 38; 19 | 81; 71 | 230; 1,450 |
| 3 | 24; 17 | 42; **98** | 380; 1,670 |

A second run on machine 3 gave 16 and 33. The two limits were measured only together. A node sent 0.12 to 0.15 batches per commit.
Of a commit's 8.9 ms at its node, 1.6 were the wait for a batch, 0.7 the leader's queue, and 5.3 replication. A read took 5.1.

`flow_control_test` asserts the packets per commit, the latency in one-way delays, every node's first reply, and the credits by demand.

### One machine

An idle 32-core VM, 40 nodes, 200,000 actors, three alternating runs of 35c461e and b4e4664, not verified. The later commit also holds the faster
takeover, cached sessions and the changes of [leader-link.md](leader-link.md).

| | Before | After |
| --- | --- | --- |
| Median at 2,000/s, ms | 1.31; 1.37; 1.45 | 1.31; 1.42; 1.37 |
| Median at 60,000/s, ms | 2.36; 2.71; 2.64 | **2.73; 3.89; 3.01** |
| Server CPU per commit at 60,000/s, µs | 266; 262; 263 | 269; 256; 268 |
| Peak over 4 s, thousands of commits/s | 249; 254; 266 | 256; 236; 262 |

So batches cost latency on loopback and saved no CPU. A node therefore does not limit them while its round trip is below 3 ms; a leader
that queues packets exceeds that by itself. The simulator asserts this rule, but the table was not measured again with it.

The retry storm at b4e4664 drained at 166,000, 194,000 and 202,000 commits/s, with the first commit 18 to 23 ms after the lease. That is
89%, 67% and 72% of the preceding peaks, which lasted only 4 s on new data. Each run had three elections instead of one, for a reason that was not found; they reset
the leader's counters, so those runs have no count of copies. A verified storm at 929603d on a loaded machine (400,000 actors, 20,000/s) had one
election and 1.007 sends per attempt.

## Wrong guesses

The node threads take half of the CPU at 60,000/s, nearly all for wake-ups: about 2 per stateless commit. Cancelling the hedge timer when no
read is pending, and moving an alarm that is about to expire needlessly, was expected to save 500 a second. It saved none: 8,465 to 9,146
iterations in 3 s before, and 8,692 to 9,086 after, on a loaded machine. It was not kept.

Counting the active nodes every 100 ms seemed enough. An idle cluster then announces 80 batches to every node, and the first 100 ms of
a burst were not batched at all: 0.9 packets per commit over 250 ms in the simulator. A node that becomes active now changes the
announcements within 10 ms.

## Refusals

With a full admission queue, each excess transaction was refused every 50 ms until its timeout, and goodput once fell to 60% of the
peak ([retry-storm.md](retry-storm.md)). A refusal now names the time for which the head of the queue has waited, up to a quarter of the request's timeout.
