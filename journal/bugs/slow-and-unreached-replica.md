# Open: a slow replica and an unreached one limit the commit rate

- **Found by:** A model reading the code (model-labelled); reproduced in the simulator.
- **Symptom:** One replica of a shard receives the log at 200 kB/s, and only the leader does not reach a second one. 600 commits of 10 kB take 31 s,
  against under 15 s without the partition. No call fails.
- **Cause:** The throttle follows the second-best connected replica. The leader [hands over](leader-misses-log-member.md) only after 3 s without a commit.
- **Failed attempt:** A handover after 3 s of throttling, even with commits. The test still took 31 s without a handover, presumably because the throttle lapses whenever the
  replica advances. With two slow replicas and a harmless lost link at each node, handovers rose from 3 to 7, and 500 commits took 120 s instead of 103 s.
- **Test:** `RackPartitionTest.SlowAndUnreachedReplicasKeepCommitRate`, which passes with [one handover rule](../handover-rule.md). `SlowReplicaKeepsCommitRate` omits the partition.
