# Watches

## Problem

A mailbox must wake its reader without polling. The reader has seen some rows at a version, and must learn of any
difference from them: through failovers and shard moves, for hours, although versions stay readable for only 60 s. One
mailbox for each player means some hundred thousand range watches, and a cluster without watches must not pay for them.

## Who compares

Only the last option was built. The others were rejected by reasoning and have no numbers.

| Option | Result |
| --- | --- |
| The replica looks for writes after the caller's version. | A watch that registers again after 60 s names a version that is gone. Clearing leaves no row to find after garbage collection. |
| The client sends the value or a digest, and the replica compares at registration. | One round trip for a single key. A range can span shards, and their boundaries move, so a digest would have to be combinable. The replica would also scan an unbounded range on a serving thread, with its own paging and waiting for versions. |
| The replica only reports writes. The client registers first, then reads and compares. | Chosen. The comparison uses the ordinary read path with its paging, hedging and splitting, and registration holds no version. It costs one read after registration, unless no commit came between, and one after each report. |

The order makes it correct. A replica confirms with its applied version A and reports the first write after A. The read
that follows is at a version of at least A, because the client passes on the replica's commit point. Each write is
therefore in the read or reported. A lagging replica only causes a needless read.

A watch after a transaction's own writes must not start before the commit: the mailbox that the transaction has just
emptied would differ from the stored one. Delaying every watch until the commit was rejected, because a read and a watch
on a transaction that is never committed would then wait for nothing.

`Watch` is not itself awaitable in asyncio or Node.js. `run` awaits what its function returns, so returning such a watch
would block the commit that starts it.

## Matching

The apply loop loads one atomic flag for each batch. If it is set, the loop posts the batch's shared records to a
separate loop, which has its own connections and an interval tree. Matching on the reader loops would repeat the work on
each of them, and matching on the apply loop would slow commits. Buckets by common prefix need no tree, but become a
linear scan for ranges that share a short prefix.

If 128 MiB of records await matching, the replica ends all registrations and clients compare again. No write is missed.

[Subscriptions](subscriptions.md) later replaced that tree with a B+ tree, and the flag with a queue that every record enters.

## Silent replicas

A replica that is cut off from the log, or whose disk stalls, keeps its connections and reports nothing. While a node has
watches, it asks each such connection for the applied index twice a second, and leaves a replica that is behind and has
not advanced in four replies. It does not leave one that is merely slow: if all replicas lag under load, moving every
watch would add to that load. With cached ranges this became one rule: leave a replica that is 2 s behind.

## Recovery without a stall

When a replica with 490,000 registrations restarted, the node reported all of them in one loop iteration. The client
then registered and read all of them at once, and its commits waited behind those requests: 7.0 s at worst, in which
it also left its node twice and resent 205,073 requests.

| Option | Result |
| --- | --- |
| A fixed rate of registrations | Rejected by reasoning: above the cluster's capacity it builds the same queue. |
| One window for all watch requests | Rejected by reasoning: a notification would wait for the whole recovery, and an unreachable shard would hold every slot. |
| A window of 256 for each of notifications, new watches and recovery, whose slots expire after 100 to 200 ms. The node reports and cancels watches in slices. | Chosen. |

The first version left three bursts, each the same fault elsewhere: the first reads of new watches, the scan of all
watches after a lost connection, and one cancellation for each watch in `close`. The table shows the slowest commit of
the watching client, one run each, on one machine at a load average of 60 to 90.

| Event, with 490,000 watches | Before | First version | Final |
| --- | --- | --- | --- |
| Restart of a table server, worst of three | 7,040 ms | 90 ms | 93 ms |
| Just after their creation from a snapshot | not measured | 4,096 ms | 52 ms |
| Restart of the client's node | not measured | 457 ms | 46 ms |
| No event | 10 ms | 24 ms | 52 ms |

The first read of a watch in a transaction is still sent at once, because the commit depends on it.

## Measurements

`bench/watches.py`, 300,000 range watches of one Python client, 3 nodes and 3 table servers on one 32-core machine at a
load average of about 75 from other work. The runs were consecutive on one cluster.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Create all, until the last one reports a write | 10.8 s | 5.9 s | 7.2 s |
| Acknowledgement of a commit to its watch, p50 | 0.29 ms | 0.20 ms | 0.24 ms |
| The same, p99 | 8.3 ms | 6.4 ms | 4.8 ms |
| Write to all, until all have completed | 6.8 s | 5.5 s | 7.2 s |

In one run of `tillerkv bench` at 20,000 commits/s for 10 s, with 300,000 idle key watches on one replica, its matching
loop used 0.25 s of CPU time and its apply loop 0.86 s; the other replicas' apply loops used 0.73 and 0.81 s, and their
matching loops none. This is a favorable case: the watched keys were not interleaved with the written ones, so lookups
shared a few paths of the tree. Interleaved keys and full commit throughput were not measured.
