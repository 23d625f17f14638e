# Open: balancing moves shards without end while their sizes vary

- **Finder:** A model, on real processes (model-labelled): 105 moves in 160 s, in [bug-wait-never-ends-under-balancing.md](bug-wait-never-ends-under-balancing.md).
- **Symptom:** In the planner's model, 16 key ranges on 6 servers have 1 or 40 MiB at random in each round. In four consecutive periods of 400 rounds,
  318, 244, 188 and 192 had a move in progress. Without merges the moves die out (142, 19, 8, 1).
- **Cause:** The planner balances the latest sizes, however briefly they last. Each move follows the documented rule and the limits on copies, so no promise is broken,
  but the copies waste bandwidth and disk writes.
- **Not fixed; no code was tried.** Smoothed sizes would also delay the moves of a bulk load, which must end before its first servers' disks fill.
- **Test:** `TransientSizeTest.MovesEndUnderTransientSizeChanges`, an expected failure.
