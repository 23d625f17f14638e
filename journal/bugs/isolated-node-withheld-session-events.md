# An idle engine stayed with an isolated node, and got no `written` events

Found by a model acting as tester (model-labelled).

- **Symptom.** A client returned to its first node after that node's restart. When the node was later cut off, the client's cached sessions
  reported no outside writes until the partition healed.
- **Cause.** Only watches made an idle client check its node. After the return they stayed on the other node, while the subscriptions moved.
- **Fix.** A node without a quorum warns the clients with subscriptions too. A refused subscription or an ended stream makes the client
  probe a read of that range.
- **Test.** `IsolatedNodeEventTest`, and `SessionEventTest.IdleEngineLeavesNodeThatReachesNoShardReplica`.
- **Cost.** One small read when a subscription fails again.
