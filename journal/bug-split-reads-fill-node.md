# Reads of several shards filled a node's limit of reads

- **Found by:** A model reading the code (model-labelled); reproduced in the simulator, not on real processes.
- **Symptom:** Behind unanswered reads of several shards, another client's only read got `overloaded`.
- **Cause:** The node [divides its reads among the clients](bug-many-connections-fill-node.md) by counting requests. The store's limit counts their parts, one
  for each set of replicas, so it was reached first.
- **Fix:** The node counts the parts too.
- **Test:** `ManyShardsTest.UnansweredReadsOfSeveralShardsLeaveSpaceForOtherClient` fails without the fix.
- **Cost:** With several sets of replicas, the node routes each key once more, or twice in a divided read. Not measured.
- **Limit:** The parts are counted when the read starts; a later change of the topology can add some.
