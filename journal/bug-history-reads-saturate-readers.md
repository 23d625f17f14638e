# Reads at old snapshots saturate the read threads during copies (open)

- **Finder:** A model, on real processes, with the load of bug-history-growth-stalls-copies.md and a row cache of 4 MiB, at a load average of 110 to 160
  on 32 cores.
- **Symptom:** In one run, 11 reads of open snapshots timed out after 10 s and a watch was 24 s late, nearly all while a server copied all its shards again.
  In another, moves of under 1 MB took up to 80 s. With 3 client processes instead of 10, no read or watch failed in one run of 39 or more faults.
- **Profile:** The two read threads of each server took 72% of its CPU time, each about 18% of a core, which was about the share of a runnable thread.
  Seeks of scans took 31%, and point reads of the history 16%.
- **Cause, inferred:** A read at version V seeks in each flush since its checkpoint whose lowest version is at most V. A copy writes rows at the versions of
  open snapshots, so every flush during a copy becomes two more layers of their reads, whatever their keys. The copy itself needs up to 17 consecutive
  reads of each chunk, so it slows down too.
- **Test:** `HistoryReadCostTest.ExpectedFailureScanSkipsFlushesOfUnrelatedCopy`.
- **Not built:** An index of the key ranges that each flush holds at old versions. It changes the row format, and a mistake in it would give wrong rows.
