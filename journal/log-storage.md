# Log storage

## Problem

Each commit waits for one log append, so the append must cost as little as the disk allows. Recovery must also tell a torn last
write, which is discarded, from damage to synced data, which must be repaired from peers. The format is in `src/table/log/storage/segmented_log.h`.

## The write call

A scratch program wrote 500 times in sequence with each method, in three alternating rounds, on ext4 over a virtual disk. The
32-core machine had a load average of 46 from other work, so only large differences mean anything. The figures are the median
latency of each round in ms; p99 was 1 to 12 ms for every method.

| Method | 4 KiB | 64 KiB |
| --- | --- | --- |
| Written blocks, `O_DIRECT`, `pwrite` + `fdatasync` | 0.26, 0.26, 0.78 | 0.31, 0.52, 0.28 |
| Written blocks, buffered, `pwrite` + `fdatasync` | 0.44, 0.19, 0.29 | 0.35, 0.64, 0.31 |
| Written blocks, `O_DIRECT` and `O_DSYNC` | 0.25, 0.23, 0.26 | 0.30, 0.53, 0.26 |
| Written blocks, `O_DIRECT`, io_uring write linked to a data sync | 0.29, 0.18, 0.18 | 1.11, 0.32, 0.34 |
| Growing file, `O_DIRECT`, `pwrite` + `fdatasync` | 0.44, 3.44, 0.46 | 2.54, 2.66, 0.33 |
| Growing file, buffered, `pwrite` + `fdatasync` | 0.52, 0.44, 1.30 | 1.47, 3.99, 0.65 |

Overwriting written blocks is the one clear gain. The first four methods are within the noise of each other, although direct
writes were expected to beat buffered ones. The log uses `O_DIRECT` because it keeps a log that is rarely read out of the page
cache, and `pwrite` + `fdatasync` because it needs nothing more from the file system interface. The comparison should be repeated
on an idle machine with a local SSD.

## Options for the format

Only the chosen one of each pair was built (80d0692).

| Question | Rejected | Chosen |
| --- | --- | --- |
| Stale content of a recycled segment | One header per frame, with a random salt. Without the salt, a user value in the middle of an old frame can imitate a frame; with it, the storage needs a secret and the simulator a fake one | A 32-byte header in every block, 0.8% of the space. User bytes are never at a header's offset, and a search for later frames needs no resynchronization |
| Which segments form the log | A header in each segment, and renames. A missing last segment is undetectable, and a failed write needs its own protocol | A manifest. Starting a segment, excluding a failed write and trimming are the same atomic step, at two more syncs per segment |
| State blob | Alternating slots. A corrupt newest slot looks like a torn write and silently revives an older promise | Both slots on every save, one after the other: one more sync per grant |
| Partly filled last block | Rewrite it with the next append, which can tear acknowledged data | Pad it. An append takes at least 4 KiB, so log retention is bounded in records as well as bytes |
| No spare is ready | Wait for 64 MiB of zeros | Extend the current file, at the latency of the last two rows above |

## Mistakes

- The first version trusted any manifest copy that it could read. A copy whose sync failed or never ran is readable but not
  durable, and recovery could then tear the only durable one. Recovery now rewrites each valid copy with identical bytes and syncs
  it first (c86c303), as it does for the last frame.
- Detecting a bit flip in the very last frame would take a second sync per append. It is left to the restart marker and the peers.

## Tests

The randomized test interrupts appends, saves, trims, preparation and recovery with crashes and power losses, and injects write
errors, sync errors and full disks. It requires every acknowledged write, no superseded failed write, and no false report of damage.
It ran 1,100 seeds of 40 restarts each without a failure; `--gtest_shuffle --gtest_repeat=N` runs further seeds.

## Restart time

A restart read and verified every retained record: 3 to 5 s for 1.5 GB on separate machines, and the retention can be tens of GB.

| Option | Assessment |
| --- | --- |
| Verify the segments in parallel | Still bound by the disk. Not built |
| Load old segments on demand, with a sparse index | Constant time and less memory, but log matching, trims and followers read any header synchronously. Not built |
| **A summary of each old segment, with the records' headers** (25b0638d) | It is a cache, so no format changes, and losing it costs only a scan |

With 2.7 GB of log, the summaries took 0.5 MB, and one restart took 0.51 s with them and 3.55 s without. The rest is the scan of the newest segments.
Time and memory still grow with the number of records, which is highest when they are small.

The price is that a restart no longer finds damage inside an old segment. Segments with an uncommitted record are always scanned, because an election may need them.
Summaries are written only once a process has appended, so an idle replica that lacks them scans again at its next start.
