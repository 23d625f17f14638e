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

## Second version

Another tester (a model) checked that fix on real processes. The leader now hands over only during an outage: nothing commits because of the throttle,
or it reaches no replica of some shard that can apply records. Each result is one run on real processes.

| Symptom | Cause | Fix | Test | Result |
| --- | --- | --- | --- | --- |
| A harmless lost link moved the lease to a node on a slow link; a regression | No check for harm | The condition above | `LeaderStaysIfUnreachedLogMemberBlocksNoShard` | 7,205 commits, from 1,159 to 3,622 |
| No handover if the other nodes missed another member | Counts were compared | Sets are compared | `ShardAdvancesIfOtherNodesMissAnotherLogMember` | An outage of 5 s, from the whole run |
| The second symptom, with an unreached replica that is no log member | Nodes cannot compare such servers | If a log member reports that replica as running, the leader guesses a successor, preferably one that has not yet failed | `UnreachedReplicaWithoutLog` | One handover, from no commit in the last 36 s |

- **Changed test:** `HandoversToSlowNodeThatReachesMoreLogMembersBackOff` required the harmful handovers. It has the same bounds, and now blocks a shard.
- **Cost:** If no node reaches the replica, the lease moves with the same backoff, which is forgotten after 10 minutes. A slow but advancing replica causes no handover.
- **Fixed later:** If the only node that reached the shard was short of CPU time, another one won the election. See [one handover rule](../handover-rule.md).
  Forbidding the slow node to return the lease was tried, and did not help: another node is elected after 17 ms, or replaces it after about 200 ms.
