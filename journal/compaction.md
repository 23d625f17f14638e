# Compaction

## Problem

In the first 200 GB run, about 8 GB of rows filled a disk of 25.7 GB ([scale-out.md](scale-out.md)). There were four causes:

- RocksDB's universal compaction rewrites the whole database in one job, which needs its size as free space. After a failure the
  store reopened and started the same job.
- Shards that moved away were reclaimed only by such a job.
- The history's checkpoints keep replaced files for up to two minutes, so even many small jobs can hold a second copy.
- After a failed flush the background thread ended. The history was then never deleted, although it expires by itself.

The aim was rows at 55 to 60% of the disk, with no higher cost for small data.

## Method

```sh
LD_PRELOAD=libjemalloc.so.2 TMPDIR=/a/tmpfs build/release/row_store_benchmark --benchmark_filter='large|arcade'
```

`run_large_store` is one server of the 200 GB cluster at 1/8 of its size: it loads 1.8 GB, runs 4 million actions, and then replaces a
shard 24 times. The machine was a shared 32-core AMD EPYC VM at a load average of 25 to 100. The designs ran concurrently, so
times within about 15% are equal. Bytes and peaks vary with timing too.

## Designs

| | Design | Commit |
| --- | --- | --- |
| U | Universal | 8d480c3 |
| I | U with `incremental`, 25% size amplification, `max_compaction_bytes` of 8 buffers and files of 1/4 buffer | Only these options |
| L | Leveled, with dynamic level sizes, a base level of 8 buffers and files of 1/4 buffer | a57f3fc |
| S | U's tiers, chosen by the store and merged in key-range steps through `CompactFiles`; see `src/table/rows/compaction/compaction_planner.cpp` | 99eec51 |

Each cell is load / arcade / moves, one row per run. A peak is the disk use divided by the rows.

| Design | Rows as share of disk | Peak | GB written | Point read, µs |
| --- | --- | --- | --- | --- |
| U | 14% | 1.77 / 1.22 / 2.56 | 6.4 / 4.7 / 5.2 | 17.8 |
| U, later read path | 14% | 1.98 / 1.36 / 2.99 | 6.2 / 5.1 / 4.7 | 14.8 |
| U, three runs | 57% | Writes failed | | |
| I | 14% | 1.77 / 2.14 / 2.23 | 8.4 / 6.0 / 3.4 | 17.1 |
| I | 57% | Aborted | | |
| L | 14% | 1.13 / 1.13 / 1.80 | 7.7 / 5.6 / 4.2 | 19.7 |
| L | 57% | 1.11 / 1.16 / 1.74, a full disk | 7.6 / 5.7 / 4.0 | 18.2 |
| S | 14% | 1.23 / 1.25 / 1.37 | 7.8 / 5.3 / 3.4 | 21.0 |
| S | 57% | 1.10 / 1.24 / 1.53 | 7.2 / 7.3 / 4.1 | 20.9 |
| S, later read path | 14% | 1.23 / 1.23 / 1.39 | 7.8 / 5.3 / 3.5 | 14.9 |
| S, later read path | 57% | 1.27 / 1.21 / 1.54 | 8.4 / 6.1 / 4.4 | 15.9 |

Small data, per commit:

| Actors | Design | Bytes written | Flush and compaction, µs | Point and range reads, µs |
| --- | --- | --- | --- | --- |
| 200,000 | U, L, first S | 530, 657, 515 | 4.0, 4.6, 4.1 | 12.3, 12.9, 10.7 |
| 2,000,000 | U, L, first S | 868, 1,258, 867 | 6.8, 10.4, 8.4 | 25.1, 28.1, 27.9 |
| 200,000, later read path | U, three runs | 514, 514, 528 | 4.3, 4.5, 5.0 | 6.1, 6.8, 6.7 |
| | S, three runs | 514, 514, 514 | 4.2, 4.3, 5.2 | 6.2, 6.7, 6.6 |
| 2,000,000, later read path | U, three runs | 842, 841, 835 | 8.5, 8.7, 11.1 | 11.8, 11.5, 11.5 |
| | S, three runs | 985, 917, 958 | 8.9, 8.8, 11.4 | 12.8, 10.2, 11.3 |

A whole cluster with 200,000 actors (`bench.throughput --steps concurrency:4096:25`, alternating, on the loaded machine) committed
172,300, 200,300 and 164,200 per second with U, and 171,700, 171,000 and 170,800 with S. CPU per commit was 71.8, 69.0 and 70.1 µs,
against 73.7, 74.4 and 69.6. The p99.9 was 88 to 90 ms against 84 to 115.

S is chosen. L is a change of four lines and as good for a static large store, but it writes 24 to 45% more with small data, leaves
cleared ranges in place for long, and cannot follow the free space. S costs about 590 lines. Against U it writes about a quarter more
during a load, and 9 to 17% more with 2,000,000 actors. The likely cause is that a merge larger than one step moves level 0 separately first.

The parts of S were not measured separately. `CompactionTest` shows the deletion of files by itself: clearing a fifth of the rows
frees most of it, and writes under 1% of the rows.

## Wrong guesses in S

- **A file boundary at every file of the last level.** Small runs then had about 250 tiny files, and point reads took 22 µs. Boundaries
  are now half a step apart, at multiples of a power of two, so that runs written with different free space still share them.
- **A small step is always possible.** On a nearly full disk level 0 was merged one file at a time, which frees nothing. And when writes
  outran the merges, only a merge of level 0 was considered, and it did not fit. Flushes now wait earlier, and the other runs are merged first.
- **A boundary bounds every file.** RocksDB ends a file only at a key, so a file with only range tombstones could span the database. A
  flush now writes a point tombstone at the beginning of each cleared range. Found by reading the source.

## Checked in the source of RocksDB 7.8.3

- `CompactFiles` runs in the calling thread, adds all older files of level 0 and all overlapping files down to the output level, and
  calls no `OnCompactionCompleted`. `DisableManualCompaction` does not interrupt it; a shutdown does.
- `DeleteFilesInRanges` ignores snapshots, level 0 and files in a compaction. It is therefore called only between the flush that
  holds the range tombstone and the next step.

## Write stalls

The stalls of seconds in the first 200 GB run were not reproduced, so their cause is not proven. The code had three:

- A compaction that ran out of space made the store reopen, with delays of 0.25 to 8 s in which nothing was applied.
- The flush after a shard moved away read up to 256 MiB of its cold rows to count them. It now reads 8 MiB and estimates the rest.
- Every copied range causes a small flush, and flushes stop at 24 runs. RocksDB uses one compaction thread until it has 12 runs, so small
  merges queued behind a full one. Level 0 is now merged beside larger merges.

The second 200 GB run, with S, reported no stalled writes. Its one stall of a second was on machines without idle CPU.

## What remains

- A server whose rows alone fill the disk cannot flush the deletion that would free it. A reserve file would allow that.
- Files of a directory written by U have no common boundaries, so its first full merge can have larger steps.
- Files that share a range tombstone are one unit for RocksDB. A shard that leaves and returns can make one step as large as itself.
- A full merge rewrites every key range that has any newer row, even if the deleted rows are elsewhere.

## Stalls behind writeback

At peak, commits stopped for up to 1 s in most runs. **Wrong guesses:** a write stall behind a flush, and the discards after large deletions. Samples of the kernel
stacks, every 40 ms, showed neither. The apply threads were idle, the log's write threads waited for the device, and the disk wrote 200 to 470 MB during each stall, at
a constant 550 to 580 MB/s. The load needs about 900 MB/s for three replicas, which that disk sustains only for a while.

`bytes_per_sync` starts writeback and does not wait for it. Once the disk was the limit, whole row files were queued in front of the log's writes.
`strict_bytes_per_sync` makes each writer wait for its previous range, so the queue holds a few MiB for each file.

Alternating runs on an idle 32-vCPU VM: 60 s of closed loop with 200,000 actors, then 40 s at 125,000/s with 2,000,000. Not verified.

| | Without | With |
| --- | --- | --- |
| Longest stall at peak, ms | 475; 862; 840 | 229; 271; 226 |
| p99.9 at peak, ms | 309; 528; 477 | 175; 131; 187 |
| p99 at peak, ms | 49; 50; 53 | 63; 71; 82 |
| Peak, commits/s | 262,300; 268,100; 273,000 | 288,300; 280,200; 270,700 |
| p99 at 125,000/s, ms | 6.1; 6.6; 11.4 | 5.8; 7.5; 6.8 |

The wait is spread over more commits, so the p99 at peak rose. In the remaining stalls the log waits for the device's cache flush. A log on its own disk avoids both.
