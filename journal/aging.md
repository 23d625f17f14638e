# Row store costs that grew with size or age

Unless marked *quiet*, figures are single runs on a 32-core machine at a load average of 20 to 75 from other work, so only large
differences count. Those marked *reported* come from the fault reports and were not measured again.

## `add` on large values (c0f8f4e)

Since `add` keeps the bytes after the eighth, each one read its row and stored the whole value again. The limits allow 10,000 adds
on values of 1 MiB, and an apply batch goes into one write buffer.

| Option | Assessment |
| --- | --- |
| Seal the buffer inside a batch | Bounds memory, but a flush would hold a part of a commit, and later commits wait for 10 GB of writes |
| Store the new first 8 bytes, and share the rest | Needs the old sum, and so reads 10 GB |
| Deltas only in the buffer | The flush writes the 10 GB, and a hot key one copy for each version |
| **Deltas in every tier** | Chosen, and the only one built. It needs row format 3, a superset of 2 |

| One table server with 1,500 values of 1 MB | Before | After |
| --- | --- | --- |
| One commit adds to all: until the next read, ms | 2,851 | 8 |
| Its growth of peak memory, MiB | 1,587 | 0 |

The apply no longer reads for an `add`, so a cold or damaged row cannot delay it. In return a read of a counter consults the tiers
down to its last `set` or merge, and a scan makes a point read for each delta in a buffer.

One hazard: a flush updates the row cache while readers still see its buffer. That is harmless for a `set`, and would count an `add` twice. A cached row
is the base of a delta only if it is older than the delta's first version; otherwise the read uses its RocksDB snapshot.

## Scans over deleted rows (a01973a)

The cache of empty ranges ([operation-costs.md](operation-costs.md)) serves a queue, whose gap is one range. A leaderboard writes into all its gaps, and
an inventory's first read finds nothing cached. There were three places to pay.

| Where | Chosen | Rejected, not built |
| --- | --- | --- |
| Write buffer | Each page of the index has the version from which all its keys are deleted. A scan that skipped a page looks up the keys of older layers in the hash table | A second index of deleted keys: a scan just one commit behind needs all of it |
| Flush | Drop tombstones that hide no flushed row | A lookup for each tombstone: about 1 µs per commit of `arcade` (estimated), for tombstones that are nearly all needed |
| Merge | The same, against the older runs | `SingleDelete` is undefined after an overwrite, and writes are blind. A compaction filter never sees tombstones. More full merges cost by the database's size |

One seek yields the next older row, and all tombstones before it can go. The filter seeks only where tombstones outnumber rows, so
sparse ones cost nothing, and once per 128 tombstones where all are needed. RocksDB has the decision point,
`KeyNotExistsBeyondOutputLevel`, but no interface to it, so the linker wraps it.

| | Before | After |
| --- | --- | --- |
| Top 10 of 100 players after 1,000,000 scores, against an unchanged leaderboard, ms | 17.5 against 0.18 | 0.24 against 0.27 |
| First uncached read of 4 items after 27,000 deletions, against none, µs of CPU | 9,350 against 295 | 116 against 252 |
| The same with 100 items | 1,328 against 104 | 120 against 98 |
| Worst ratio of 12 such reads | 116 | 1.5 |

Updating the index at each deletion takes 4% of the apply thread under `arcade`.

## `clear_range` (a01973a)

RocksDB keeps all range tombstones of an open file in memory, and ranges without rows added nothing towards a full merge. The flush already
sought each range to count its rows. It now writes point tombstones for up to 64 rows, and nothing for an empty range.

| 1,000,000 cleared ranges, after a restart | Before | After |
| --- | --- | --- |
| Resident MiB, against no ranges | 279 against 143 | 157 against 124 |
| First read at an old version, ms | 200 | 11 |

The 33 MiB that remain were not traced; the log that the restart replays holds those ranges.

## Growing memory

*Reported:* 4 to 7 MiB a minute after 40 minutes, at 3.1 GiB. The guess was a leak. A server at a quarter of that size (512 MiB of cache, buffers
of 64 MiB, 500,000 actors, 15,000 commits/s) reached 1,043 MiB in 2 minutes, and stayed between 968 and 1,125 for 18 more, ending at 968.
Heap profiles early and in the middle had 581 and 610 MB, most of it cached rows. With the defaults of that time, the caches and the buffers add up to 3.1 GiB, so the
reported server was probably still filling them. No leak was found, but an hour at full size was not run.

## An action of 3 s during a merge (70d47da)

RocksDB deletes a merge's inputs in whichever thread releases them last, which can be a read thread at the end of an iterator. Unlinking gigabytes evicts
their pages and frees their extents. A test shows the deletion in the reader, and `avoid_unnecessary_blocking_io` moves it to the background.
The 3 s were not reproduced, so this cause is not proven. Another is the stall below, which a hot actor's queue prolongs.

## Flushes and merges (902d93a)

The profile is flat: no function has a tenth of either thread. Of the background's 6.3 µs per commit, the kernel takes 1.1, merges about 3, and the update of
the row cache about 1. Debian's RocksDB has its assertions on. So the amount of work had to fall.

`row_store_benchmark` with 2,000,000 actors and 16 million commits, on tmpfs; *quiet*, one run each, all at once. µs per commit. The sum is for a cluster: three
replicas write, and one reads.

| Buffer, MiB | Merge at runs | Block, KiB | Writer | Flush and merge | Point and range reads | Bytes written | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 256 (before) | 8 | 4 | 1.4 | 9.9 | 5.1, 4.0 | 1,119 | 43.1 |
| 256 | 8 | 8 | 1.4 | 9.6 | 5.0, 3.7 | 1,138 | 42.0 |
| 256 | 8 | 16 | 1.4 | 9.7 | 5.1, 3.9 | 1,152 | 42.3 |
| 256 | 12 | 4 | 1.4 | 8.6 | 5.2, 4.7 | 984 | 39.7 |
| 256 | 16 | 4 | 1.4 | 7.0 | 5.1, 5.0 | 762 | 35.4 |
| **512** | 8 | 4 | 1.6 | 6.4 | 4.4, 3.7 | 745 | 32.2 |
| 512 | 12 | 4 | 1.5 | 6.3 | 4.5, 4.3 | 758 | 32.2 |
| **1,024** | 8 | 4 | 1.6 | 4.9 | 3.8, 3.2 | 574 | 26.4 |

More runs make every uncached scan seek more files; a larger buffer helps reads too. The default is now 512 MiB, and `tillerkv cluster` takes up to 1,024 where
the machine has the memory. The run is short for the large buffers, which merge only a few times in it, so their gain is smaller after hours.

| Cost of 1,024 MiB against 256, computed | |
| --- | --- |
| Memory | About 1 GiB more, and 2.3 GiB while flushes are behind |
| Replay after a restart, at 60,000 commits/s | Up to 24 s of log instead of 6, which is 2.3 s of the writer's time instead of 0.5 |
| Disk | A reserve of up to 3.1 GiB instead of 0.9, still at most 1/8 of the rows. The history expires in steps of one flush |

The flush interval of 30 s counted from the last flush that it had caused. With a buffer that fills in 24 s, every other run would have been small. It now counts from any flush.

Tried and not kept: walking the version chains of 128 keys in parallel, to overlap their cache misses. `write_versions_file` took 2,197 samples against 1,996.

## Stalls of the log behind flushes

The larger buffers had a cost that the row store's benchmark cannot show. One machine with 40 nodes and 2,000,000 actors, stateless, at 60,000 commits/s
for 120 s; *quiet*, verified, one run each:

| Buffer, MiB | Merges and cache updates, µs per commit | p50, p99, p99.9, ms | Longest stall, ms |
| --- | --- | --- | --- |
| 256 | 27.7 | 4.3, 17.9, 28.9 | 47 |
| 1,024 | 10.3 | 3.0, 42.6, 131 | 124 |

The first figure is that of the threads that had exited. With 1,024 MiB, five seconds of the run had a stall of 65 to 157 ms, about one for each flush. All
three replicas flush at the same moment, at the speed of their CPUs. `strict_bytes_per_sync` ([compaction.md](compaction.md)) bounds the queue in the kernel, but not the rate that the device must absorb.

Flushes and merges now share a rate limit of 3 times the rate at which the buffers fill. A fixed limit would be too low for a load and too high for a steady 60,000/s.
The limit ends when merges fall behind. A sealed buffer stays in memory for about a quarter of the next one's time.

| 1,024 MiB, 4 nodes, 1,000,000 actors, 55 s, not verified | p99, p99.9, ms | Longest stall, ms |
| --- | --- | --- |
| Without the limit, load average 31 | 36, 98 | 128 |
| With it, load average 23 | 15, 26 | 25 |

The two builds also differ in other code. A second pair, at load averages of 93 and 100, was bound by the CPU throughout, and was worse with the limit:
medians of 60 and 141 ms, and longest stalls of 307 and 493. The limit has not been measured on a quiet machine.
The store's own peak is unchanged: 165,000 and 170,000 commits/s of `arcade`, and 85,000 and 87,000 rows/s of 4 KiB, without and with it.

## What remains

- A row and its tombstone in different runs cost a scan until a merge joins them.
- A flush updates every cached row, although cached sessions read few of them again.
- The servers' CPU per commit is far from 80 µs in stateless mode; the row store's background threads are now a small part of it.
