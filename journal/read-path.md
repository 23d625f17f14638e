# The read path

## Problem

Nearly every commit starts with one read, at or just ahead of the newest version that a shard replica has applied. At
280,000 commits/s that read must be cheap on the node and on the replica. A paused, lagging or dead replica must stall
reads for less than 20 ms, and the remedy must not add load when all replicas are merely busy.

Unless stated, figures are from the simulated runtime with one seed and three replicas. They compare policies, and say
nothing about real speed. Each variant was the final code with one line changed, and was not committed.

## A slow replica

Each node prefers one replica, by its position in the node list, so that reads share writes and caches. A read without
a reply after 6 ms also goes to a second replica. The first becomes *suspect* and gets only empty probe reads until one
is answered in time. A replica with a slow disk passes that probe, so each relapse doubles its exclusion, up to 2 s.

2,000 reads, one each millisecond, each of a new version; the fault is on the preferred replica. Without a fault the
median is 0.36 ms. Each cell gives the maximum latency and the number of reads above 5 ms.

| Fault | No hedging | Hedging | Hedging and suspects |
| --- | --- | --- | --- |
| Paused, or machine gone | 2 s timeout; 90 | 7.5 ms; 90 | 7.5 ms; 7 |
| Cut off from the log | 506 ms; 91 | 7.6 ms; 359 | 7.4 ms; 7 |
| 50 ms for each read | 1,349 ms; 51 | 7.5 ms; 51 | 7.4 ms; 7 |

## Overload

500 reads in flight, 1 ms for each, and two reader threads on each replica: at most 6,000 reads/s.

| Cost of a replica, with n reads in flight | Reads/s | Copies of each read |
| --- | --- | --- |
| latency + 15 µs × n (commit b40748c) | 3,232 | 1.12 |
| 15 µs × n | 5,047 | 1.11 |
| The same, and only a silent replica is suspect | 5,852 | 1.02 |
| Latency scaled by n over the n at which it was measured, + 15 µs × n | 5,332 | 1.11 |
| latency + (15 µs + latency / 32) × n (chosen; commit 243aca7) | 4,993 | 1.11 |
| The chosen cost, without the hedge budget | 3,108 | 1.88 |
| The chosen cost, with one connection to each replica | 2,231 | 1.14 |

The first cost looked reasonable and wasted almost half of the capacity. A smoothed latency changes only when replies
arrive, so all reads moved together to the replica that had been fastest. The first guess was that suspect marks caused
this; ignoring them changed nothing (3,216).

The third row is the best here, but it does not see a replica that is 4 ms slower at a low rate, nor one that answers
old snapshots while it lags. It is the first thing to try if a real overload shows idle replicas. The fourth needs more
state for each read, for 7%.

The budget allows one hedge for 20 reads and 100 a second, with a reserve of 4,096 for the reads in flight when a
replica pauses. An unused large reply is charged by its size. The hedge delay grows to three times the best replica's
latency. With the first cost, that gained nothing beside the budget (3,545 with a fixed delay), and without the budget
it cut the copies from 3.00 to 2.20.

## Cost of a read

- The router passes the packed keys and values through. If all shards have the same servers, it does not look at the
  keys. One 2 ms timer serves all hedges and deadlines.
- A reader thread runs the read inline. It loads the applied point from a sequence lock and compares two counters. It
  takes a mutex only when the available ranges change, for one read in 64 (the load sample), and for the first read
  that waits for a record.
- A reader publishes the lowest version that it waits for. After a write, the apply loop posts one task to each reader
  that can proceed, and none to the others.
- Status is sent from the reader loops, because a connection stays on the loop that accepted it. A stalled write does
  not block them. A read that hangs does, and the server then counts as down.

One profile of a real local cluster, at 10,000 commits/s with a load average near 70 on 32 cores, gave per read about
18 µs in the row store, 12 µs in the kernel and 8 µs in everything else on the reader threads. Applying rows to a
RocksDB memtable was the bottleneck, so many reads were waiting, and about a tenth of the 8 µs was a scan for expired
ones every 5 ms. That scan now runs only when a deadline is due. The path was not measured at the target rate.

## The row cache

With 2,000,000 actors, reads took 54 to 57 of the servers' 106 to 113 µs per commit. 77% of that was in RocksDB: half in lookups of
state keys, mostly absent ones, and half in seeks for item ranges. The cache was a hash table of single keys, plus the rows of
scanned prefixes. A flush could tell it that a key exists, but never that a key is absent or that a range is complete, so every
key and range missed once. Each replica also cached every written row, although nodes prefer one replica and it reads a third.

The roofline is three or four dependent memory accesses for each request, about 1 µs.

### Chosen: a cache of key ranges

`src/table/rows/cache/row_segment.h` describes the segments. A segment is split where adjacent keys have the shortest common prefix, which keeps the
rows of an entity together without knowledge of the schema. Commit 8fb9b37 is the last with the hash table.

The machine was shared, at a load average of 20 to 60, unless a figure says "idle". Figures are CPU µs per commit.

| `row_store_benchmark`, 2,000,000 actors | Writer | Flush and compaction | Point reads | Range reads |
| --- | --- | --- | --- | --- |
| Hash table, two runs | 3.7, 3.4 | 7.6, 7.8 | 11.9, 11.1 | 14.6, 13.2 |
| Segments and the batched index (014ce2e), one run | 1.5 | 6.8 | 7.8 | 3.1 |

| Cluster of 8 nodes, peak for 25 s | Commits/s | Reads | Applying rows |
| --- | --- | --- | --- |
| Hash table, two runs | 157,900; 127,200 | 53.5; 56.8 | 10.2; 11.7 |
| 014ce2e, one run | 217,700 | 21.9 | 5.0 |

The two changes of 014ce2e act on different columns. The cache changes the reads. The writer gains from the write buffer's new
B+ tree, which searches for 32 new keys one level at a time; the search in `absl::btree_set` had been 53% of the apply thread.

| Later change | Figure | Before | After |
| --- | --- | --- | --- |
| The cache's leaves in that tree, in huge pages, with their slots inline (cee6a23) | Point and range reads, 200,000 actors; one concurrent pair | 4.7 and 2.1 | 3.5 and 1.7 |
| A preload after a restart (c912d88) | RocksDB lookups and seeks per commit in the first 3,000,000 commits; scaled model, where a new store stands for a preloaded one | 1.53 and 0.18 | 0.02 and 0.003 |

### The size of the cache

`arcade` adds about 300 bytes of new rows per commit, so the default cache is full after 3,000,000 commits. Three alternating runs
of cee6a23 on an idle machine, each 15 s at peak and then 20 s at 150,000/s:

| Cache | Peak commits/s | CPU at peak | Reads at peak | Reads at 150,000/s | Median at 150,000/s, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2 GiB | 221,000; 293,000; 285,500 | 77.6; 63.3; 65.1 | 13.7; 17.8; 17.9 | 49.4; 51.9; 50.4 | 17; 17; 141 | 3,231; 2,476; 5,788 |
| 5 GiB | 319,100; 298,400; 269,200 | 53.6; 53.5; 60.7 | 9.6; 9.4; 10.6 | 16.9; 17.3; 14.6 | 5.5; 3.8; 4.8 | 429; 12.4; 3,226 |

These CPU totals include the short-lived threads of flushes and compactions, which `bench.throughput` omitted before a024df4.

A miss costs what it did, so the gain shrinks as the data outgrows the cache. `tillerkv cluster` therefore gives the caches an eighth
of the machine's memory, where it had stopped at 2 GiB each. A single `tillerkv table` keeps its default, as it cannot know its share.

### Tried and not kept

The scaled model is `row_store_benchmark` with 1/20 of the actors, cache and buffers, and counters of RocksDB lookups and seeks. Counts
are per commit; the variants were not committed.

| Variant | Result |
| --- | --- |
| After a miss, load all rows with the common prefix of the request's keys (014ce2e; removed in ee78270) | One seek replaced 3 to 5 lookups and cost as much. Point reads took 8.7 against 7.7, 25.5 against 19.1 with a 400 MiB cache, and 14.5 against 16.6 from a cold start. On a disk, a seek also reads every sorted run |
| When the cache is full, a flush drops an unread segment, or its written part, instead of rewriting it | Seeks fell from 0.085 to 0.052 in one period, and were the same afterwards |
| Segments of 600 or 2,400 bytes instead of 1,200 | Seeks between 6 and 9 million commits: 0.084 and 0.114 against 0.085. After 27 million: 0.247 and 0.142 against 0.171 |
| A use count of at most 1 instead of 3 | Up to 55% more seeks while the cache first fills, the same later |
| One version for each segment, none for its rows (014ce2e; changed in 0f6df48) | `get_many` at an old version took 1.6 to 2 times as long as with the hash table |
| No prefetch across the keys of a request (014ce2e; changed in ee78270) | `get_many` of 100,000 scattered keys took 322 ms against the hash table's 194 |
| `MALLOC_CONF=thp:always` | Reads were 23% cheaper before cee6a23 with 2,000,000 actors, and no cheaper after it with 200,000 |

### Wrong guesses

- Loading a neighborhood on a miss was expected to be the main gain. It gained nothing; the gain is that flushes keep ranges complete.
- Routing by key was expected to be needed. The nodes' preferred replicas already divide the reads; only the cache's admission of every
  written row hid that.
- The index above the segments was assumed to stay in the processor's cache. It was half of the cost of a hit.

### Costs and what remains

- A point read that misses also searches and fills the ordered cache, which adds 9% to its RocksDB lookup (`read_cold_rows/64`).
- `get_many` of 100,000 scattered cached keys took 168 ms against 125 in a later pair of runs on a loaded machine. A scan of 200,000
  cached rows took 187 ms against 286.
- Five of the six idle runs above stalled for 0.17 to 1.3 s at 150,000/s, with no election, and those stalls set their p99. The cause
  was not found. On the shared machine, writing 3 GB delayed another file's sync by up to 368 ms, so the disk is the first suspect.
- Flushes and compactions, about 16 µs per commit at peak, now cost more than reads. A flush walks the buffer's keys four times.
