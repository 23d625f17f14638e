# Reads of several shards filled a node's limit of reads

- **Found by:** A model reading the code (model-labelled); reproduced in the simulator, not on real processes.
- **Symptom:** Behind unanswered reads of several shards, another client's only read got `overloaded`.
- **Cause:** The node [divides its reads among the clients](many-connections-fill-node.md) by counting requests. The store's limit counts their parts, one
  for each set of replicas, so it was reached first.
- **Attempt, undone:** The node counted the parts too (714ef58), but released them only when the whole read ended. With all replicas of one shard down,
  14,000 pending reads of 25 keys then blocked that client's reads of healthy shards, in 3 of 3 runs of a tester, which is a model. It also routed each key twice.
- **Fix:** The router charges each part to its client in a [`ConnectionBudget`](../connection-budget.md), and releases it when that part ends.
- **Test:** `UnansweredReadsOfSeveralShardsLeaveSpaceForOtherClient`.
