# Conflict index

## Problem

The leader checks and records every transaction on one thread. For 1,000,000 `arcade` transactions per second, the index may take
about 300 to 400 ns per transaction: 4.4 point reads, 0.25 range reads and 2.6 writes. 30 s of history is then 78 million writes,
far beyond any cache. Nearly all snapshots are a few milliseconds old, but some are 10 s old and have wide range reads. Answers
must be exact, and no call should pause for more than about 1 ms.

## Method

`conflict_index_benchmark` runs batches of 128 transactions over 2,000,000 actors against a full history that is being pruned.
"Age" is the number of commits since the snapshot. The machine had 32 virtual cores of an AMD EPYC and **a load average of 30 to 85
from other work**, so caches were shared and one binary varied by 25%. Only large ratios are meaningful. The figures were
taken with jemalloc, as the server uses it. Those marked * are wall time from an earlier version of
the benchmark; the others are the thread's CPU time.

## Designs

With a history of 3,000,000 transactions:

| | Ordered map (`aee7d66`) | Radix tree (`a7d7e10`) | Hash chains and sorted runs (`9a5b49b`) |
| --- | --- | --- | --- |
| Check and insert, age 3,000 | 39,600 ns* | 4,170 to 5,230 ns (4 runs) | **760 to 820 ns** (4 runs) |
| Age 30,000 | 43,000 ns* | 4,400 ns* | 1,330 ns |
| Age 300,000 | 46,100 ns* | 4,800 ns* | 11,500 ns |
| Age 3,000, 10% with a `clear_range` | 56,000 ns* | 13,600 ns*, without the filter below | 1,450 ns |
| One point read, age 1,000,000 | 11 µs | 1.1 µs | 9 µs |
| One narrow range, age 1,000,000 | 12 µs | 1.8 µs | 25 µs |
| A range of 10,000 actors, age 10 | 10,300 µs | 0.5 µs | 0.5 µs |
| Memory | 2,140 MiB (estimated) | 417 MiB | 163 to 200 MiB |

With 30,000,000 transactions, the last design took 720 ns at age 3,000, 880 ns at age 30,000 and 9,100 ns at age 300,000, in 916 to
947 MiB. A point read at age 10,000,000 took 24 µs, and a narrow range 39 µs. The longest batch at age 3,000 took 0.4 ms.
The trees were not measured at this size.

**Ordered map.** A `std::map` of disjoint intervals, and a queue for pruning. Each operation misses the cache on most levels, and a
wide range visits every key in it. It is deliberately plain, with several searches per write. A skip list with a maximum version
per level would fix the wide ranges but not the misses, and was not built.

**Radix tree.** Path-compressed, with the maximum version of each subtree, and pruned by a sweep. A fresh snapshot ends its descent
early, but every write walks down to a leaf that is not cached. It has no adaptive node types and does not interleave operations, so a
tuned one would be faster.

**Hash chains and sorted runs.** It does no random access to old data unless a snapshot is old.

- The last 262,144 writes are in a ring. A hash table links each one to the previous write with the same hash, for its key and for
  its first 8, 16 and 24 bytes. A check follows one chain back to its snapshot, which is usually one load. A range read uses the
  chain of the prefix that its bounds share, so the newest writes need no order.
- Each segment of 2,048 writes is sorted into a prefix-compressed run. Runs are merged 32, 8 and 8 at a time, in small steps, by a
  tree of losers with offset-value codes. The same code sorts a segment. Old snapshots, wide ranges and chains of more than 128 links
  search the runs, which hold the maximum version of each block and page. History expires in whole runs.
- A `clear_range` is a point write of its first key, plus an interval in an ordered map that only answers "who covers this key?".

## Each change by itself

| Change | Effect |
| --- | --- |
| Map huge pages ahead of use, on a short-lived thread | Longest batch from 11 ms to 0.8 to 1.2 ms; about 1,290 to 800 ns while the index grows |
| Segments of 2,048 writes, not 4,096 | 99.9th percentile of a batch from 650 to 720 µs to 440 to 540 µs |
| Three merge levels, not two (64, 32) | Old point read from 18 to 11 µs; the cost per write was within the noise |
| Skip the search for a range's end if the first key is beyond it | Old narrow range from 45 to 34 µs |
| A filter by prefix hash in front of the cleared ranges | With 10% `clear_range`, from 5,260 to 1,740 ns |
| Prefetch the slots of all reads, prefixes included, before the first search | About 13% less, relative to the time of the key generator in the same run (3 runs each) |

## Wrong guesses

- **Huge pages are free.** Unmapping 512 MiB took 11 to 39 ms with huge pages and 260 to 510 ms without, which matters because the
  kernel frees a killed leader's memory before it closes the sockets. But the first write to a huge page took a median of 19 ms in one
  run and 0.08 ms in the next, probably depending on whether the virtual machine's host had backed that memory before.
- **The hash table should fit in L2.** With 32,768 slots instead of 131,072, age 3,000 went from 810 to 1,010 ns, and age 30,000 from
  1,700 to 3,400 ns: following collisions costs more than the misses. It now has 262,144 slots.
- **Prefetching** all block starts of a page, or the slots of all writes, and inlining the varint decoder gained nothing measurable.

## Choice

Hash chains and sorted runs: five times faster than the radix tree in the common case, in less than half the memory. 30 s at 1,000,000
transactions per second just fits the default budget of 1 GiB.

## What remains

- **The goal of 300 to 400 ns was not reached on one thread.** Sorting and merging took a little under half of the time, and cache
  misses on the hash table most of the rest. The servers now sort and merge on another thread, which `conflict_index_benchmark` does
  not; [leader-thread.md](leader-thread.md) has the figures.
- A snapshot that is older than the ring (about 100,000 `arcade` commits) costs 10 to 40 µs per read, where the radix tree needs 1 to 2 µs. A
  transaction with hundreds of such reads pauses the leader for several milliseconds. A Bloom filter per run would help point reads.
- A range whose bounds share fewer than 8 bytes, or only a prefix that many writes have, scans the unsorted segments and searches each
  run since its snapshot. It was measured only at ages 10 and 1,000,000.
- Cleared ranges are small allocations. Their benchmark had one batch of 9 ms, whose cause was not found.
