# Costs of operations outside the arcade workload

## Problem

Only `arcade` had been measured. `bench/operations` (6d92421) describes each case once, as data, and runs it through a
C++, a Python or a command-line executor. All figures are from a 32-core machine with a load average of 40 to 100, under
`chrt -r 1`, with data on tmpfs. The floors are explained with the [results](#results).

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

## Results

`bench.operations` times each operation on a new local cluster, with random keys and values. It checks every answer
against a model of the rows, every counter against its number of commits, and that the leader has not changed.

```sh
ninja -C build/release tillerkv tillerkv_python operations_executor
PYTHONPATH=build/release/python python3 -m bench.operations        # several minutes, and about 4 GB in TMPDIR
PYTHONPATH=build/release/python python3 -m bench.operations --groups reads --interfaces cpp --cases scan
```

The figures below are from one run at bfa0c52, with 3 nodes and 3 table servers on the disk of one 32-vCPU AMD EPYC virtual machine
that had other work at times. The `get` and `set` rows are from a second run; in the first they took up to 3x as long.

The *floor* is computed from the loopback round trip (108 µs), the bandwidth (1.9 GB/s) and the sync time (168 µs), which the benchmark
measures first. A read takes 2 round trips, a validation 3, and a commit 3 and a sync. Each byte is sent once for a read and twice for
a commit. Each key adds 100 ns, and each scanned row 20 ns.

### One operation at a time

Median in ms. Values have 100 bytes unless a size is given. Most of a short command is the start of its process.

| Operation | Floor | C++ | Python | Command line |
| --- | --- | --- | --- | --- |
| `get`, 8 B | 0.21 | 0.22 | 0.30 | 14 |
| `get`, 64 KiB | 0.24 | 0.24 | 0.36 | 16 |
| `get`, 1 MiB | 0.81 | 2.8 | 1.5 | 25 |
| `set`, 8 B | 0.47 | 1.0 | 0.92 | 15 |
| `set`, 64 KiB | 0.55 | 2.1 | 2.5 | 15 |
| `set`, 1 MiB | 1.7 | 11 | 9.2 | 29 |
| Read-only `run` of one key | 0.71 | 0.78 | 1.2 | |
| `snapshot()` and one `get` | 0.71 | 0.83 | 1.5 | |
| Commit under a caller-owned ID, never acknowledged | 0.49 | 1.2 | 1.5 | |
| `get_many`, 100 keys | 0.23 | 0.24 | 0.40 | |
| `get_many`, 100,000 keys | 18 | 72 | 100 | |
| The same, flushed | 18 | 170 | 180 | |
| The same at a version before the last flush | 18 | 780 | 650 | |
| Scan of 10 rows | 0.22 | 0.20 | 0.44 | 11 |
| Scan of 100 rows, each overwritten 1,000 times | 0.23 | 0.21 | 0.55 | 11 |
| Scan of 200,000 rows, unflushed | 17 | 110 | 240 | 460 |
| The same, flushed | 17 | 130 | 200 | 460 |
| The same in reverse, at a version before the last flush | 17 | 420 | 580 | 860 |
| First row after 200,000 deleted rows, flushed | 0.22 | 0.34 | 0.51 | 15 |
| Read and clear that row | 0.71 | 1.5 | 2.1 | |
| `clear_range`, 3 flushed rows | 0.49 | 1.3 | 1.1 | 19 |
| 1,000 of those in one transaction | 0.64 | 4.9 | 4.0 | |
| `clear_range`, 200,000 flushed rows | 0.49 | 2.8 | 2.9 | 15 |
| Scan of that range afterwards | 0.22 | 0.24 | 0.38 | 12 |
| Commit of 10 values of 1 MB | 11 | 85 | 87 | |
| Commit of 100,000 values of 80 B | 21 | 130 | 200 | |

The first scan over 200,000 deleted rows that are still in files takes 40 to 170 ms, once for each replica and again after its restart,
until a merge discards them. A scan at a version older than that first scan pays for them too.

### Concurrent operations

One client process unless stated otherwise. Python uses threads, so its interpreter lock is the limit.

| Traffic | C++ per second | C++ p99, ms | Python per second | Python p99, ms |
| --- | --- | --- | --- | --- |
| `add` on one key, 256 concurrent | 85,000 | 6.9 | 7,300 | 58 |
| A session, 512 concurrent | 75,000 | 12 | 6,900 | 49 |
| Unacknowledged caller-owned IDs, 512 concurrent | 105,000 | 7.8 | 7,200 | 52 |
| Read-only `run`, 64 concurrent | 41,000 | 3.2 | 4,300 | 46 |
| Read-modify-write of one key, 4 processes of 16 | 680 | 115 | 420 | 290 |
| Unrelated commits beside that, one at a time | 1,060 | 1.5 | 620 | 5.3 |
| Read-modify-write that takes 10 ms, against 2 fast processes | 22 | 49 | 20 | 53 |
| Small commits beside consecutive 10 MB commits | 41 | 180 | 66 | 150 |

### Largest gaps

| Gap | Cause |
| --- | --- |
| Small commits wait up to 180 ms behind a 10 MB commit | There is one log, and each hop receives a whole record before it passes it on. Keep transactions below 1 MiB where latency matters. |
| Point reads of rows that changed in a later flush: 40x | Each takes one RocksDB lookup, then a seek in each history file, with no cache. |
| Long scans: 5x to 35x | The shard, the node and the client work on each 1 MiB reply in turn. Read several ranges concurrently. |
| Many `clear_range` calls in one transaction: 6x to 10x | About 5 µs each; not profiled. |

### Cached sessions

Commits/s of one client process, without and with a cache. An action reads 4 rows and writes 2. With a cache, one actor keeps 32 calls
in progress; otherwise each actor keeps one.

| Client | One actor, 20 rows | One actor, 200,000 rows | 500 actors, 20 rows each |
| --- | --- | --- | --- |
| C++ | 1,020; 13,800 | 970; 10,800 | 64,000; 77,000 |
| Blocking Python, through `submit` | 780; 2,400 | 810; 2,500 | 4,900; 5,500 |
| asyncio | 690; 7,100 | 720; 6,100 | 25,100; 17,400 |
| Node.js | 790; 7,500 | 680; 6,000 | 25,000; 18,000 |

These are medians of three runs of `python3 -m bench.actors --duration 1` on one 32-vCPU AMD EPYC VM with 3 nodes and 3 table servers, at
commit d70e934, or 57b526d for asyncio and Node.js with 20 rows. Runs differ by up to a factor of 2. With many actors, the language's one
thread is the limit, and a cache costs throughput.

In C++, one actor on that VM, in one run of 2 s for each depth:

| `pipeline_depth` | 1 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| Commits/s | 1,100 | 13,000 | 28,200 | 43,500 |
| Median latency, with the wait for the pipeline | 1.7 ms | 1.2 ms | 2.2 ms | 5.8 ms |

### Watches

`bench/watches.py ADDRESSES` measures them. With 300,000 range watches of one Python client, on a local cluster and 32
cores that other work oversubscribed, a watch completed 0.20 to 0.29 ms after its commit's acknowledgement at the
median, and 4.8 to 8.3 ms at the 99th percentile. Setting all up took 6 to 11 s (three runs).
