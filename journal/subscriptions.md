# Subscriptions

## Problem

A cached session reads an actor's rows from memory, and its commit names the version at which they were true. The average
actor acts every 33 s, which is beyond the conflict history, and 15% of actions write another actor's rows. So each cached
range needs every write to it, and a version that advances without writes.

There are 2,000,000 ranges, on 40 nodes and 3 to 6 table servers. The index of the watches took 7.7 µs per key at that size,
which is 1.6 cores at 60,000 commits/s. One table server serves about a third of the ranges, about 3 GB of rows. Separate
machines handle 20,000 to 50,000 packets per second.

All timings below are from one 32-core machine at a load average of 70 to 110 from other work. They compare options; they
are not the figures of a quiet machine. An option without a number was rejected by reasoning, and not built.

## Who holds the state

| Option | Result |
| --- | --- |
| The node holds each subscription, as it does each watch | A lookup and a message per write, and a paced report per range after a failure, on the thread that carries commits. |
| The node follows the log and matches | Each of 40 nodes would receive every write. |
| The replica packs the writes for each client; the node holds only streams | Chosen. The node moves one string per client and message. It tells the client which stream has each subscription, so one message reports the loss of all. |

A range's version is that of its stream, read through a pointer, so advancing it costs nothing per range. One version for
the whole connection would let one slow replica hold back all ranges. A range on several replicas has the lowest version of
its streams, and buffers the writes above it.

A replica sends each node one message per 5 ms, and the first after a pause at once. Each node ranks the servers in its
own random order, so with three servers it uses one: about 2,700 messages per second from each.

The rows are loaded through the ordinary read path, 64 ranges per request, after the subscription is confirmed. Sending them
with the confirmation would save a round trip, but needs its own paging, hedging and limits, on the thread that matches.

## The index

`range_index_benchmark`: nanoseconds per key, with each key in another random actor, three alternating runs.

| Ranges | Red-black interval tree (the watches' index) | B+ tree with 8-byte words | The same, prefetching 16 paths |
| --- | --- | --- | --- |
| 50,000 | 1,539; 2,624; 1,969 | 256; 279; 264 | 318; 379; 331 |
| 666,666 | 4,577; 5,976; 6,118 | 1,202; 1,337; 1,068 | 638; 719; 576 |
| 2,000,000 | 8,033; 8,490; 7,707 | 1,912; 2,186; 1,822 | 622; 571; 599 |

The first column used the same ranges and keys, on the index that 7f28e71 removed. The B+ tree alone was expected to take
500 ns. It needs about five dependent cache misses, and they cost 300 ns and more here, so overlapping them gains another 3x.
It costs 70 ns while the tree fits in the processor's cache. An addition and a removal together take 4 µs.

A hash table by the common prefix of a range's bounds needs one probe per prefix length. It cannot answer `clear_range`,
and becomes a linear scan for ranges with a short prefix, so the tree would be needed as well.

Watches use the same class with their own instance, which costs nothing while it is empty.

## Resuming

| Option | Result |
| --- | --- |
| Reload | 3 GB through the nodes, just when a server is missing. |
| The client sends a digest, and the replica compares | Saves the bytes, but the survivors still scan 17,000,000 rows. |
| Replay the missed writes from retained records | No reload at all, but 128 MiB hold 0.3 s at 450,000 commits/s. |
| Retain only the written keys, and reload the ranges that were written | Chosen. By the size of the keys, 128 MiB hold about 25 s at 60,000 commits/s, and 3 s at 450,000. |

Every replica keeps that history, also without subscriptions: after a node's failure its clients may reach a replica that had
none, and a leader change must empty no cache. Without registrations, the matching thread wakes once per 256 KiB of records.

The history is in log order, so checking one range means scanning it. The replica therefore indexes all waiting ranges and
scans once for all of them. That is why a client keeps up to 32,768 subscriptions unconfirmed: a small window would mean
more scans, each longer than the last.

`range_cache_benchmark` with 2,000,000 ranges on 12 clients, 6 nodes and 3 table servers. 400,000 of the ranges had rows,
and got 10,000 commits/s of stateless `arcade`. The fault hit the server whose matching thread was busiest.

| Fault | Longest time without a new version | Ranges reloaded | Longest commit stall of the whole run |
| --- | --- | --- | --- |
| Killed | 2.5 s | 7,098 | 91 ms |
| Killed | 2.6 s | 7,455 | 158 ms |
| Paused | 3.3 s | 16,139 | 152 ms |
| Killed, at 30,000 commits/s, which the machine did not hold; an earlier version | 4.4 s | 32,856 | 536 ms |

All ranges loaded in 5.3 to 5.5 s. A matching thread used 4 to 5% of a core. The process of the clients had 0.99 GB resident,
which is below 500 bytes per range with the rows. 450,000 commits/s were not measured.

## What the first version got wrong

| Fault | How it showed | Change |
| --- | --- | --- |
| Closing a node's connection took all its registrations out of the index at once | At about 2 µs each, a client of 500,000 ranges would silence the replica for the 1 s after which every node leaves it | They are marked at once, and taken out in steps |
| New ranges queued behind those that resume or reload | On separate machines, reopening the 50,000 actors of a paused node took up to 12 s. This was one suspected cause of several | New ranges go first, and at most 2 reads of a client reload. Not measured by itself |
| A replica served four loads for each first read of a transaction, although a load is 64 scans | While 2,000,000 ranges loaded, the worst 10 ms window of stateless commits had a p99 of 1.1 to 2.1 s | Reads of many ranges are a third class, with about half of the loop |
| A node left only a replica that applied nothing | Commits wait only for the second-best replica, so the third can lag for good | A node leaves a replica that is 2 s behind |

The gain of the third class is within this machine's noise. The p99 of 8 s that contain the load was 247, 195 and 199 ms
without it, and 281, 178 and 100 ms with it, alternately.

## The client's memory

The layout of a block has [since changed](client-cpu.md).

A map node per row would cost about 100 bytes and two allocations. Instead a range has blocks of up to 16 KiB of values, with
the keys apart and without the prefix that the bounds share. A row costs 3 bytes besides its key suffix and value, and an
actor is one block. A write moves the rest of its block.

The range that exceeds the limit is the one evicted. In a full cache that would evict exactly the active actors, so loads stop
at 15/16 of the limit. An evicted range is tried again when a removal leaves twice the memory that it had reached.

Opening 50,000 sessions on one client thread of an otherwise idle cluster took 0.71, 1.24 and 1.67 s, at load averages of
33 to 110, with 14 to 17 µs of the client's CPU time for each.

## Bounds

Nothing waits for a consumer. Each bound ends subscriptions, and the client resumes or reloads them.

| Queue | Bound | Beyond it |
| --- | --- | --- |
| Records from the apply loop | 128 MiB | All registrations end, and the history restarts |
| Unsent writes for a node | 16 MiB | Each further write ends its subscription |
| Unsent bytes for a client | 24 MiB | Its stream ends |
| Waiting resume checks | 256 MiB | The range reloads |

A write to a whole range whose rows are not in the log, as a bulk import would be, takes the same path: it ends the
subscriptions that it overlaps, and its entry in the history makes them reload.

## Leaving a paused replica

A node left a silent replica only at the connection's idle timeout, so its caches and watches stood still for 1 s, including the watch that reports the end of an owner lease.
A shorter idle timeout would multiply the keepalives of every connection. The node now uses the common failure detector with a minimum of 300 ms, which pings only a silent peer
and discounts the node's own pauses. In the simulator, caches are current again within 400 ms.

When all nodes leave one replica, their subscriptions can occupy the other replicas' threads for longer than that. A silence that begins within 10 s of a loss therefore still has the whole second.
That cascade was reasoned, not observed.
