# Message budgets

## Problem

At both full sizes the machines were mostly idle, and spent their packets on coordination. With 200 nodes, an idle log member sent and received 27,000 packets/s. With 40 nodes and 460 table servers, the cluster saturated at 15,000 commits/s.
Every periodic message had a fixed interval, so its rate at one process grew with the number of peers.

## Decision

Each class has a fixed budget for each process, and its interval follows from the number of nodes and table servers. [message_intervals.h](../src/protocol/message_intervals.h) has all intervals, and the timeouts derive from them.
The rules that a peer of 0.4.0 could mistake for a failure need cluster version 5.

A model-labelled review had prototypes of the first three rows, and measured each alone with 12 nodes and 300 table servers. The other rows were not measured alone.

| Change | Gain by itself, in segments/s | Cost |
| --- | --- | --- |
| A log member merges each follower's batches, and sends 3,000 a second | Member: 26,300 to 4,700 | At 460 servers a replica lags 51 ms |
| Longer idle timeouts, fewer notices, 1,000 statuses a second | Leader: 21,700 to 6,500. Node: 10,700 to 5,100 | At 200 nodes, a node notices its isolation from the log after 4 s instead of 1 s |
| Fewer subscription points and updates | Node: 4,200 to 1,100 | With 67 nodes in a zone, an update waits up to 22 ms |
| `--log-only` | The rows of a member cost it 16,600 at 200 nodes | Three more machines, and three spares |
| A cached session's first attempt reads at an older point | Its reads need no wait and no hint, of which a member received 2,200 a second | It can miss others' commits of two follow intervals, and then runs again |
| Reads and subscription requests share writes | In the simulator, 1,000 reads of slow replicas take 270 writes | A read waits up to half of the replica's latency |

## Measurements

`python3 -m bench.packets --rate 60000 --dilation 24 --seconds 1 --opening-time 1.5 --log-only 3`, with `--nodes 200 --tables 12` and with `--nodes 40 --tables 463`. Each is one run on a shared 32-core machine, and held the rate without an election.
The figures are the sent plus received segments/s of the busiest process. Those of 0.4.0 come from separate machines for 200 nodes, and from the review's rehearsal for 460 servers. Both runs precede the last row above, and the first also the row before it.

| Process | 0.4.0 | Goal | Now |
| --- | --- | --- | --- |
| Log member, 200 nodes, with the commit path | 41,000 | 15,000 | 12,700 |
| The same, idle | 27,000 | 4,000 | 2,050 |
| Leader, 460 servers, without the commit path | 29,000 at 15,000 commits/s | 9,000 | 5,400 |
| Node there | 22,000 | 7,000 | 4,100 |
| Log member there | 33,000 | 13,000 | 9,500, or 12,400 with the commit path |
| Row server there | 4,500 | | 5,100, at four times the rate |

With 3 nodes and 3 table servers, `--rate 5000 --dilation 2` ran three times for each build, alternately, on a heavily loaded machine. The new build also had other changes of its release.
The median was 0.51, 1.19 and 1.38 ms for 0.4.0, and 0.49, 0.97 and 1.01 ms now. A log member's segments rose by 5 to 17% under load, which was not traced, and fell from 630 to 480 while idle.

A row server among 9 still had 16,700 with 200 nodes. On separate machines with cold caches, three servers that held all rows had 62,000 to 98,000, which is why reads are now paced too.

## What differs from the prototypes

- **Idle timeouts.** The prototype switched to 32 s at 64 processes, and never back. A node that was cut off would have reported its shards as reachable for that long. The timeout now grows smoothly, and returns to its base value for a leader, a standby and a suspected replica.
- **Idle notices.** In a large cluster, an unchanged notice is not repeated. A node has two subscriptions, so five notices a second would alone have used the idle goal.
- **Followers of a growing cluster.** A follower chose the paced service only when it connected. The test with 150 servers found that those which had joined a small cluster were never paced.
- **Statuses and the apply lag.** At 300,000 commits/s, the permitted 32 MiB are 200 ms of log, and 460 servers report every 460 ms. A server now also permits twice what it applied in its last interval.
  A larger fixed window would let a slow server lag for seconds at lower rates. An allowance from the *committed* bytes is unstable on paper: the commits of one interval follow z² − 2z + 2, whose roots exceed 1.
  A scenario checks this at a log of 1.8 windows in each interval. It has not run at the real rate.
- **Paused table servers.** The prototype used the points as heartbeats, so detection took 2.8 s at 460 servers, and 0.3 s at best. A node now asks a replica for its point only while it knows a newer one. An idle cluster sends nothing, and the news of a lease's end is delayed by under 100 ms.
  The interval follows the replicas that this node uses, so a watch on system rows stays prompt at any size. Each registration adds 10 µs to the timeout, up to 300 ms, because a wrong suspicion repeats them all.
- **Older points.** The review proposed a minimum version that the replica checks. The node instead sends a point that it knew up to two intervals ago, if that includes the session's commits. Replicas need no change, and a stalled one still causes a wait and a hedge, instead of conflicts.
  Retries, calls in the queue of a hot key and reads with `snapshot=True` use the newest point. `OlderRowsTest` checks R2, R4 and R6, and fails without the safeguard `read_min_version`.
- **Log-only servers.** The review let only them replace a member. A server with rows now does so if its zone has no spare, because a slower member is better than none. The log returns when a spare appears.

A fifth of the simulator's random seeds use the intervals of a cluster that is 3 to 100 times larger.

## Not built

- A read that spans several shards still waits for the node's newest version, and so does the prefetch of an actor host.
- A relay tree would cut a replica's lag from 51 to about 10 ms, for 5,000 segments/s on each relay. Stateless reads at 460 servers would need it.
