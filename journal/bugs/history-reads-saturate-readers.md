# Reads at old snapshots saturate the read threads during copies

- **Finder:** A model, on real processes, with the load of history-growth-stalls-copies.md and a row cache of 4 MiB, at a load average of 110 to 160
  on 32 cores.
- **Symptom:** In one run, 11 reads of open snapshots timed out after 10 s and a watch was 24 s late, nearly all while a server copied all its shards again.
  In another, moves of under 1 MB took up to 80 s. With 3 client processes instead of 10, no read or watch failed in one run of 39 or more faults.
- **Profile:** The two read threads of each server took 72% of its CPU time, each about 18% of a core, which was about the share of a runnable thread.
  Seeks of scans took 31%, and point reads of the history 16%.
- **Cause, inferred:** A read at version V seeks in each flush since its checkpoint whose lowest version is at most V. A copy writes rows at the versions of
  open snapshots, so every flush during a copy becomes two more layers of their reads, whatever their keys. The copy itself needs up to 17 consecutive
  reads of each chunk, so it slows down too.
- **Fix:** Each flush records in memory the key ranges that it wrote below the highest version of the earlier flushes (`BackdatedRanges`). A read below that
  version omits the flush unless it overlaps one. The ranges only ever cover too much; a read at or above a `clear_range` of the flush never omits it.
- **Tests:** `HistoryReadCostTest.ReadsSkipFlushesOfUnrelatedCopy`, `ReadsOfBackdatedWritesMatchModel`, `BackdatedClearRangeHidesRows`.
- **Result:** The same load passed 3 of 3 runs without a violation, with 82,000 to 123,000 commits, at a load average of 74 to 231. Only 25, 13 and 13
  faults fitted into its 240 s, so some recoveries are still slow. It was not run on an idle machine, where its rate is higher.
- **Cost:** A flush during a copy visits its keys once more, and keeps at most 256 ranges for each of its two files. No format changes.
- **Limit:** Files that a restart recovers have no ranges, so their reads cost as much as before. The read threads still took 73% of the CPU time in one
  sample of that run: a read also merges up to 16 flushes after its checkpoint, and this load has a block cache of 1 MiB.
