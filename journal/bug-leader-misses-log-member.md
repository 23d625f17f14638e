# A leader that did not reach one log member kept its lease (partly open)

- **Found by:** A tester, which is a model, on real processes; both finds are model-labelled.
- **Symptoms:** Each lasted until the run ended after about 80 s, although two nodes reached every server.
  1. That member was the only log source of a shard's replicas, so no read of the shard succeeded.
  2. It was also a shard's replica, and the row disk of a second one failed. The throttle then waited for that one, and nothing committed.
- **Cause:** The leader had a writable quorum, and no rule for a handover looked further.
- **Fix:** Nodes report how many log members they reach. The leader hands over when another has reached more for 3 s. That alone cannot loop.
  Another rule can return the lease, so the delay doubles for each such handover of a node, up to 192 s, until it reaches a further member.
- **Tests:** `RackPartitionTest`, `LeaderStaysIfEveryNodeMissesOneLogMember` and `HandoversToSlowNodeThatReachesMoreLogMembersBackOff`.
- **Cost:** One more field in the nodes' reports, and one handover even if the lost link did no harm. Where the only better connected node of four
  was slow, it got and returned the lease 15 times in 300 simulated seconds.
- **Open; no code was tried:** The second symptom remains if the unreached replica is no log member (`UnreachedReplicaWithoutLog`, an expected failure).
  Nodes connect to such servers only once they read, so they cannot compare them. Ignoring a failing replica would change the documented
  throttling while two replicas fail.
