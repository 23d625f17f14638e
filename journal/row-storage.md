# Row storage

## Problem

Three replicas apply every commit, so row storage was expected to be the largest CPU cost. The goal of 280,000 `arcade`
commits/s at 50 µs each leaves about 6 µs per commit per replica for apply, flush and compaction, and 6 µs for reads.
One thread applies, so it has 3.5 µs per commit. Versions stay readable for 60 s, also after a restart, and the data
may be far larger than memory.

## Roofline

A commit is about 3.5 writes and 500 bytes, and reads 4.4 keys and 0.25 short ranges. These are estimates, with 0.1 µs
per cache miss and 10 GB/s per copy.

| Stage | Least work per commit | Cost |
| --- | --- | --- |
| Apply | 3.5 hash lookups, one copy | 0.4 µs |
| Flush | 2 distinct keys to sort and to update in a cache, three copies | 0.8 µs |
| Reads, cached | Two misses per key | 0.9 µs |
| Disk | 500 bytes, once | 140 MB/s per replica, of 1.9 GB/s shared by three replicas and three logs |
| History | 17 million commits | 8.4 GB per replica |

The last two rows decided the design. The history does not fit in bounded memory. With 200,000 actors it is nine times
the live data, so a compaction that rewrites it mostly rewrites rows that nobody will read.

## Method

```sh
LD_PRELOAD=libjemalloc.so.2 build/release/row_store_benchmark --benchmark_filter='arcade/200000/'
```

One store applies 5 million commits in batches of 50, serves a third of the reads, and checks every answer. The horizon
trails by 2 million versions. Figures are µs of CPU time per commit. The machine was a shared 32-core AMD EPYC VM at a
load average of 27 to 80, so differences below about 15% are noise. The two designs ran concurrently, not alternately.
A run starts with no state keys, so it includes the cache's warm-up, and it is too short for compaction to reach a steady
state.

## Designs

**A. All versions in RocksDB** (`b9b4259`, 275 lines): user-defined timestamps, universal compaction, Bloom filters, no
compression, no write-ahead log. It was not tuned further, and lacks split keys and bounded scans.

**B. Recent versions in memory over single-version RocksDB** (`f26961c`, then `813517c`; about 2,900 lines), described in
`src/table/rows/rocks_row_store.h`. A hash-indexed buffer is written as a file and ingested. A hard link to that file, a second file
with the overwritten versions, and a periodic checkpoint are the history, which is deleted whole and never compacted.

| 200,000 actors | Writer | Flush and compaction | Point reads | Range reads |
| --- | --- | --- | --- | --- |
| A, three runs | 22.3, 23.3, 25.0 | 7.0, 6.6, 7.3 | 19.2, 18.9, 21.2 | 12.1, 12.0, 13.3 |
| B at `f26961c`, one run | 3.8 | 3.5 | 5.7 | 12.7 |
| B, four runs | 2.1, 2.2, 2.3, 2.3 | 3.1, 3.2, 3.2, 4.0 | 3.4, 3.4, 3.5, 3.6 | 5.4, 5.3, 5.6, 5.9 |
| B with 2,000,000 actors, one run | 2.4 | 6.5 | 9.8 | 11.7 |

| Other patterns, writer + background | A | B |
| --- | --- | --- |
| `set` on one key | 1.19 + 0.28 | 0.06 + 0.03 |
| `add` on one key | 1.15 + 0.18 | 0.10 + 0.03 |
| A small `clear_range` and a `set` | 16.2 + 6.8 | 4.6 + 4.0 (worse run: 6.5 + 4.6) |

B is chosen: A's writer alone caps a replica near 45,000 commits/s. With 200,000 actors B meets the write budget in three
of four runs and misses the read budget (9 µs). With 2,000,000 it misses both.

B with 1/32 of the default memory and random inserts, where files are in the page cache:

| Rows | Flushes | Bytes written per byte | Open | Point read | Read at an old version | Scan per row, forward and reverse |
| --- | --- | --- | --- | --- | --- | --- |
| 300,000 of 4 KiB | about 150 | 2.8 | 20 ms | 18 µs | 185 µs | 3.4 and 3.4 µs |
| 5,000,000 of 64 bytes | about 120 | 3.6 | 34 ms | 18 µs | 61 µs | 0.37 and 0.41 µs |

## Each gain by itself

One run each, against B's four. Two runs removed two changes each, which act on different figures.

| Change | Figure | Without | With |
| --- | --- | --- | --- |
| Row cache, updated by the flush | Point reads | 8.8 | 3.5 |
| | Flush and compaction (its cost) | 2.4 | 3.2 |
| Cache of short scans by common prefix | Range reads | 11.2 | 5.5 |
| Reuse of buffer memory | Writer | 3.4 | 2.2 |
| Pinned, unpartitioned index and filter in level 0 | Point reads | 5.4 | 3.5 |
| Ordered index in huge pages | Writer | 2.5 | 2.2 (within noise) |

Tried and not kept:

| Change | Result |
| --- | --- |
| conda-forge's RocksDB 11.8.1 | 2.3, 3.2, 4.3, 6.3: no gain, because little time is left in RocksDB. It is another build dependency |
| Compaction at 4 sorted runs instead of 8 | Reads 7.3 instead of 9.0, compaction 0.8 more on each of three replicas, and 727 bytes written instead of 525 |
| Prefetching B-tree nodes from the comparator | Writer 2.2: no gain |
| `MALLOC_CONF=thp:always` | Reads 7.8 instead of 9.0. It affects the whole process, so it needs a measurement of the whole server |

## Wrong guesses

- Compaction was expected to dominate A. It is the smallest of its four costs; the writer is the largest.
- Range reads looked negligible at 0.25 per commit. Each seeks in every sorted run, about 50 µs, so they cost twice as much
  as all point reads.
- `pin_l0_filter_and_index_blocks_in_cache` pins nothing in a file above 1.5 times `write_buffer_size`, even in a
  database that has no memtable writes.
- The first cache refused fills while a flush ran. At the target rate a flush nearly always runs. A fill is now accepted
  if the buffer being flushed does not affect it.
- An erase kept the empty first checkpoint, although that might be the damaged file. A test found it.

## Considered, not built

- An undo log of overwritten values needs a read before each blind write, which is a disk read for cold rows.
- Merging flush files only after they pass the horizon writes least, but every uncached read then consults 60 s of files.
- RocksDB snapshots keep old versions cheaply, but not across a restart. Checkpoints are their durable form.

## What remains

- [read-path.md](read-path.md) continues with the writer's ordered index and the cost of uncached reads.
- [aging.md](aging.md) continues with tombstones and the cost of flushes and merges.
- Nothing larger than a few GB, or larger than the page cache, has been measured.
