# Balancing moved shards without end while their sizes varied

- **Finder:** A model, on real processes (model-labelled): 105 moves in 160 s, in [wait-never-ends-under-balancing.md](wait-never-ends-under-balancing.md).
- **Symptom:** In the planner's model, 16 key ranges on 6 servers have 1 or 40 MiB at random in each round. In four consecutive periods of 400 rounds,
  318, 244, 188 and 192 had a move in progress. Without merges the moves die out (142, 19, 8, 1).
- **Cause:** The planner balanced and merged by the latest sizes, however briefly they lasted.
- **Fix:** Each replica reports a peak size, which halves in 140 s and survives splits, merges and elections. Balancing, merges and the thresholds use it.
  An average would delay the moves of a bulk load; a peak follows growth at once.
- **Result:** With 12 seeds on 6 or 12 servers, the first period had 7 to 18 rounds with a move, and the next seven at most one together. In the real load's
  second minute, one move started instead of 40 (one run each).
- **Merges:** The full peak delayed the merge of emptied shards, and `ShardMergeTest` failed. With the latest sizes instead, most seeds kept up to 10 rounds with
  a move in each period. A peak therefore counts up to 64 times the size; sizes that vary more widely were not tested.
- **Tests:** `TransientSizeTest`. Its model servers now compute the peaks with the table server's function; its workload and seed are unchanged.
- **Cost:** One field of `ShardReport`. After a large deletion, moves and merges follow minutes later. A restart of a server resets its peaks.
