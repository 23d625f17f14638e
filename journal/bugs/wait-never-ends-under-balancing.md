# `wait` timed out while balancing never paused

- **Finder:** A model, on real processes, with the load of history-growth-stalls-copies.md.
- **Symptom:** In 2 of 2 runs, `tillerkv wait` timed out after 90 s on "is copying" alone. In the first, the leader started 105 moves for size in 160 s.
- **Cause:** `wait` needs an instant without any copy. [Balancing never ended](balancing-follows-transient-sizes.md), and
  [copies were slow](copy-starves-behind-reads.md).
- **Fix and tests:** See those two entries.
- **Removed:** A first fix, eb35923, let `wait` ignore the balancing moves that started after all other problems had ended. That weakened its promise, and the
  load still failed. `wait` again returns only when `status` shows no problem, so it also waits while a new server is filled.
