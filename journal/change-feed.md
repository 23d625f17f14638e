# The change feed reads pages of the log

## Problem

A watch reports only that a range differs, and saw 119 of 1,000 values. Consumers and the archive need every commit, from a cursor
that may be hours old, without delaying commits.

## Options

| Option | Assessment |
| --- | --- |
| Extend the subscriptions of cached ranges | Not built. A shard replica has neither client IDs nor old commits, and sees only its part of a commit. The client would have to merge the shards' streams across splits and moves. Watches and caches stay on the replicas, which divide millions of ranges among them. |
| One log follower for each feed | Not built. It filters on the thread that acknowledges appends, and needs a cursor, flow control and a resumption at the client and at the node. |
| Stateless pages: a range and a version in, filtered records out | Built. The client's ordinary resends provide failover, one outstanding request is the flow control, and the archive uses the same request for all keys. |

A log member filters on its own thread, in rounds at least 2 ms apart. Requests near one version share a load and one pass over its keys.
The log's thread only copies pointers, and the node passes the records on without parsing them.

## Measurements

`bench/feed.py --actors 100000 --duration 8` offered 60,000 commits/s on a 32-vCPU VM that also ran other work. Runs without and with two
Python feeds of all keys alternated. The delay runs from a probe's acknowledgement to its arrival in the consumer's loop.

| Consumers | Commit p99 without them (ms) | With them | Feed delay p50 | Feed delay p99 |
| --- | --- | --- | --- | --- |
| Two feeds | 11.0, 14.9, 13.0 | 21.6, 10.9, 661 | 1.9, 1.7, 2.6 | 8.5, 5.8, 62 |
| Two feeds and the archive | 18.6, 43.3, 11.4, 19.9 | 57.8, 44.9, 34.1, 12.6 | 2.2, 1.9, 2.1, 1.8 | 13.8, 10.2, 13.6, 7.3 |
| Two feeds, at a load average of 50 | 1,627, 858 | 2,309, 970 | 7.9, 3.2 | 71, 68 |

The runs with a commit p99 above 600 ms reached only 42,000 to 49,000 commits/s, and the others 51,000 to 60,000. The baseline varies by far more than
the goal of 10%, so these runs do not show that goal to be met. Seven of the nine pairs were slower with the consumers.
In the last row, two feeds took 0.08 to 0.09 cores on the `log-feed` threads, and at most 0.06 more on the `node` threads and 0.02 on the `log` threads.

| Catching up on 185,554 commits with 466,165 mutations, in three runs | Seconds |
| --- | --- |
| A range that none of them touches | 0.13 to 0.15 |
| Python; asyncio | 0.46 to 0.61; 0.55 to 0.67 |
| Node.js | 0.90 to 1.05 |
| `tillerkv changes --json` | 3.0 to 4.5 |

The command formatted each escaped byte with a library call. A table raised it from 62,000 to 86,000 commits/s.

## What failed

A node first refused a client's requests beyond 1,024. Idle feeds retook their slots at once while the refused ones backed off, so up to 125 of 1,500 feeds
had not received a commit after 6 s. The node now queues them in arrival order.
