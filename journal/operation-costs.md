# Costs of operations outside the arcade workload

## Problem

Only `arcade` had been measured. `bench/operations` (6d92421) describes each case once, as data, and runs it through a
C++, a Python or a command-line executor. All figures are from a 32-core machine with a load average of 40 to 100, under
`chrt -r 1`, with data on tmpfs. The floors are explained in docs/operation-costs.md.

| First ranking, C++ | Time | Gap to the floor | Result |
| --- | --- | --- | --- |
| Slow read-modify-write on a hot key | No commit until the others stop | Unbounded | Fixed; see hot-keys.md |
| Small commit behind a 10 MB commit | 130 to 250 ms | 1,000x | Halved |
| Head of a queue after 200,000 deletions | 40 to 100 ms | 340x to 750x | Fixed |
| Scan of a cleared range | 17 to 80 ms | 140x to 670x | Fixed |
| Command line | 11 ms | 50x | Left: `--version` alone takes 8 ms, mostly page faults |
| Point reads from the history | 7 µs per key | 40x | Left: three RocksDB seeks of about 2 µs |
| 10 MB commit | 140 to 210 ms | 17x | 4x |
| Long scans | 0.4 to 1.3 µs per row | 5x to 15x | Left: a flat profile over shard, client and node |

Sessions, unacknowledged IDs, `add` and often overwritten keys showed no defect.

## Tombstones: a cache of empty ranges (74b2621)

Two options were rejected without being built. Removing tombstones from the write buffer's index fails when they hide
flushed rows, and does nothing for RocksDB. Compacting sooner costs a rewrite of the database and leaves the buffer slow.

The store instead remembers "no row in this range from version V on", above all layers. Details that matter:

- The scan that finds a range may be at an old version, and writes race with it. So the range is registered between two
  writes, scanned again at the newest version, and then confirmed. The first scan therefore does its work twice.
- Extending one range would raise its version with each pop, and a read one commit behind would lose all of it. Up to 16
  adjacent fragments keep their own versions.
- Splitting at each write would leave a fragment per row when a range is refilled. After three splits it only shrinks.

| Median, ms | Before | After |
| --- | --- | --- |
| First row after 200,000 `clear`, flushed | 40 | 0.19 |
| The same in reverse | 66 | 0.24 |
| Read and clear that row | 40 | 0.77 |
| Scan of a cleared range of 200,000 flushed rows (with 0c3f7c0) | 79 | 0.18 |

Cost on `arcade` (4 nodes, 100,000 actors, 1,000 concurrent), for all changes here and in hot-keys.md together, in
thousands of commits/s, alternating, old/new: 248/237, 257/218, 161/159, 172/171, 177/170. The new build was lower in
every pair, by a median of 4%. Each function of the cache and the reservations is below 0.01% of a profile, and threads with unchanged
code were slower by about as much, so the cause is not established. It needs a run on an idle machine.

## Repeated `clear_range` from one key (0c3f7c0)

Trimming a log examined every earlier trimmed key in the buffer. The writer now records the range as empty, and omits
known empty parts. I expected a large gain. But the buffer already charged for that work and flushed early, so 3,000
trims went only from 1,110 to 1,180 per second (three runs each), and from 9 flushes to 2.

## Large transactions

Page faults dominated the profile of the log and lease threads: jemalloc returns a block of 8 MiB or more to the kernel
as soon as it is freed. Medians of three alternating runs, in ms:

| Build | 10 values of 1 MB | Worst small commit beside it | 100,000 values of 80 B |
| --- | --- | --- | --- |
| Before | 138, 166, 214 | 134, 163, 172 | 171, 227, 234 |
| `oversize_threshold:0` (dfefbad) | 41, 49, 66 | 68, 93, 128 | 73, 96, 103 |
| Also reserving each frame's buffer once (43987f7, removed) | 36, 55, 64 | 68, 89, 133 | 73, 81, 107 |
| `oversize_threshold:0,thp:always`, one run | 96 | 381 | 153 |

The price is that freed large blocks stay resident until they decay. The remaining wait is head-of-line blocking in one
log. Removing it needs large values to be replicated in parts before their commit, which was not built.

Consecutive 8 MiB commits once made a leader hand over its lease; its latency probes share a connection with its appends.
That build predates 2174ac5, which requires 30 s of moderate slowness. With it, two runs of 4.5 s with six concurrent
10 MB commits kept their leader. Longer saturation was not tested. Three groups of the first run also ended with another
leader, while even point reads stalled for 100 ms; their logs were not kept, so the benchmark now prints them.

## Mistakes in the benchmark

- The "unflushed" cases first read flushed rows, because a small store flushes whenever it doubles. The benchmark now
  writes 272 MiB first, and labels a case if a flush still intervenes.
- The flushed queue first looked fast, because its tombstones were most of the database and a full compaction removed
  them. The 272 MiB are now live rows.
