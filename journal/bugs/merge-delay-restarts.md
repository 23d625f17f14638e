# Frequent elections prevented every shard merge

- **Finder:** A model reading the code (model-labelled).
- **Symptom:** In the simulator, with a merge delay of 10 s and an election every 3 s, two empty shards had not merged after 30 s. The default delay is 5 minutes.
- **Cause:** Only the lease holder measured for how long a shard's range was unchanged, and each lease started at 0. The 5 s before a split by load use the same age.
- **Fix:** Every node tracks the ages from the committed topologies that it receives, and its lease starts with them.
- **Test:** `ShardMergeTest.MergeDelaySpansLeases`, which failed before.
- **Cost:** One pass over the shards for each topology, on every node. No format change: the ages are not stored, so a node merges nothing in its own first 5 minutes.
