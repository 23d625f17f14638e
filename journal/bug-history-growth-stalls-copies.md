# A long history slows flushes, and slow flushes starve shard copies (open)

- **Finder:** A model acting as tester, on real processes: 5 table servers, write buffers and shards of 1 MiB, a retention of 15 s, and 10 client
  processes without think time that overwrite values of up to 200 kB and open snapshots.
- **Symptom:** `tillerkv wait` timed out after 90 s, with servers that were copying shards and had "stalled row writes: compaction is behind". Each
  had 2.6 to 3.2 GB in `rows/history` and 3 to 20 MB in `rows/newest`. Moves of at most 1.2 MB took about 15 s (the retention) at first, and later up
  to 67 s. All ended within 18 s of the end of the load. No safety check failed.
- **Test:** `CopyStarvationTest.CopyCompletesWhileFlushesStayBehind`, expected to fail. It shows the second defect below; the first has no test.

## What the history held

- **The clients' writes.** In every tenth `.rows` file of one server, 93% of the key and value bytes were the large values, and 0.1% the row of past
  ranges. Each server filled about 20 buffers a second. The leader started only 87 moves, so copies do not explain the volume.
- **About 1,600 flushes and 60 checkpoints** per server, about 6,000 directory entries. The oldest was 95 s old. That fits the pins: the clients keep
  a snapshot open for up to 45 s, and its pin lasts for 60 s after the last renewal.

## Cause

1. **A flush takes time in proportion to the history.** Before each one, the flush thread runs `maintain_files`, in which
   `RowsDirectory::measure_used_bytes` calls `lstat` on every entry. Pins may keep 8,192 flushes.
2. **A copy gets no share of a saturated store.** `RangeCopier::advance_transfers` requests no chunk while `is_flush_behind`. The log's writes do not
   pause, and `CommitThrottle` admits commits as fast as they are applied, so that state can last as long as the load. Rebuilds use the same code.

The message misleads: `is_write_stalled` is set by any wait for a flush, whether or not compaction is behind.

One row store alone, with 1 MiB buffers, values of 60 kB and every version retained, took these times for about 265 flushes. Each column is from one run
on a busy machine (load average 27 to 70).

| Flushes in the history at the end | Total | Of that, in `measure_used_bytes` | Total with that function returning a constant |
| --- | --- | --- | --- |
| 262 | 7.5 s | 0.9 s | 7.6 s |
| 792 | 15.7 s | 4.2 s | 7.5 s |
| 1,586 | 20.5 s | 8.6 s | 4.8 s |

That these two defects caused the cluster's timeout is inferred from its files, its logs and the code. No cluster was run with either removed.

## Sketch of the fix

1. Keep a running total of the history's bytes by inode, updated when a file is added or deleted; `HistoryFile::get_sizes` has the sizes. Walk only
   `newest`. `measure_history` also visits every history file before each flush, in memory, and can use the same totals.
2. Bound the pause: let a copy request a chunk for each completed flush, even while flushes are behind. That costs commit throughput during a copy.
3. Name flushes in the message, unless `Compactor::is_behind`.

Clients that write faster than a store can flush would still stall its writes, and `wait` would still report that.
