# `status`, `wait` and an alert counted replicas that no node reached

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** All nodes lost their links to two replicas of a shard. `wait` passed and `status` tolerated two failures, so the documented maintenance of the third replica failed all reads. With all three cut off, the nodes' metric for the unreadable-shard alert stayed at 2.

**Cause.** The diagnosis used only the caller's own connections, and a node repeated the metrics of a log member.

**Fix.** Each node reports the replicas to which it has no read connection. Each such link is a problem, and a replica that no node reaches is not counted. A node that reaches no replica of some shard observes the cluster itself.

**Tests.** `DiagnosisTest.CountsOnlyReplicasThatSomeNodeReaches`, `UnreachedReplicaTest.NodeReportsReplicaUntilItsLinkReturns`.

**Cost and limits.** A node of 0.3.0, or a follower that has never read, reports no link, and so counts as reaching every replica. The other nodes' problems are still listed.
