# `wait` timed out while balancing never paused

- **Finder:** A model, on real processes, with the load of bug-history-growth-stalls-copies.md.
- **Symptom:** In 2 of 2 runs, `tillerkv wait` timed out after 90 s on "is copying" alone. In the first, the leader started 105 moves for size in 160 s.
- **Cause:** `wait` needed an instant without any copy. The load overwrites and clears its large values within seconds, so the measured sizes never settle,
  and shards move back and forth. A rolling restart under such a load would stop the same way.
- **Fix:** At the first poll whose only problems are copies for balance, `wait` records the moves in progress. It waits for their copies, so a stuck one still
  fails it, and ignores the copies of balancing moves that start later. A move counts as balancing if its shard has three replicas, none of them draining.
  Every other problem counts whenever it appears. `status`, readiness and the metrics are unchanged.
- **Rejected:** Removing those copies from the problems would hide a stuck one. Smoothing the sizes would reduce the moves, but also delay those of a bulk
  load; it was not tried.
- **Test:** `AwaitedMovesTest`.
- **Cost:** `wait` can return while `status` lists a `copying` problem. It never waited for complete balance: a finished copy that waits for its history is no problem.
