# A long history slowed flushes, and slow flushes starved shard copies

- **Finder:** A model acting as tester, on real processes: 5 table servers, write buffers and shards of 1 MiB, a retention of 15 s, and 10 client
  processes without think time that overwrite values of up to 200 kB and open snapshots.
- **Symptom:** `tillerkv wait` timed out after 90 s, with servers that were copying shards and had "stalled row writes: compaction is behind". Each
  had 2.6 to 3.2 GB in `rows/history` and 3 to 20 MB in `rows/newest`. Moves of at most 1.2 MB took about 15 s (the retention) at first, and later up
  to 67 s. All ended within 18 s of the end of the load. No safety check failed.
- **Tests:** `FlushCostTest.FlushMakesNoSystemCallForOlderHistoryFiles`; `CopyStarvationTest`.

## What the history held

- **The clients' writes.** In every tenth `.rows` file of one server, 93% of the key and value bytes were the large values, and 0.1% the row of past
  ranges. Each server filled about 20 buffers a second. The leader started only 87 moves, so copies do not explain the volume.
- **About 1,600 flushes and 60 checkpoints** per server, about 6,000 directory entries. The oldest was 95 s old. That fits the pins: the clients keep
  a snapshot open for up to 45 s, and its pin lasts for 60 s after the last renewal.

## Cause

1. **A flush took time in proportion to the history.** Before each one, `RowsDirectory::measure_used_bytes` called `lstat` on every entry. Pins may keep
   8,192 flushes.
2. **A copy got no share of a saturated store.** It requested no chunk while flushes were behind. The log's writes do not pause, and `CommitThrottle`
   admits commits as fast as they are applied, so that state could last as long as the load. Rebuilds use the same code.

One row store alone, with 1 MiB buffers, values of 60 kB and every version retained, took these times for about 265 flushes. Each column is from one run
on a busy machine (load average 27 to 70).

| Flushes in the history at the end | Total | Of that, in `measure_used_bytes` | Total with that function returning a constant |
| --- | --- | --- | --- |
| 262 | 7.5 s | 0.9 s | 7.6 s |
| 792 | 15.7 s | 4.2 s | 7.5 s |
| 1,586 | 20.5 s | 8.6 s | 4.8 s |

## Fix

1. The disk usage comes from the sizes that the history has cached. That sum is still linear in the files, but makes no system call for them.
2. While flushes are behind, copies write at most as many bytes as the log. They pause completely only on a full disk. That costs commit throughput
   during a copy to a saturated server, which was not measured.
3. The message names flushes instead of compaction.

The same load then showed two further faults: wait-never-ends-under-balancing.md and history-reads-saturate-readers.md. Those runs shared the
machine and committed far less, so they do not show that these fixes suffice at the original rate. Clients that write faster than a store can flush still
stall its writes, and `wait` reports that.
