# `status` showed no problem for a node that had lost a shard

Found by a model that read the code (model-labelled).

- **Symptom.** A node reached the leader and the log, but no replica of a shard. Its reads failed, and the cluster counted as healthy.
- **Cause.** `status` judged shards only by its own connections to the table servers.
- **Fix.** Each node reports `shard_unreachable_seconds`. From 1 s it is `failing`, unless a shard has no readable replica at all. A node
  opens those connections at its first read, and reports 0 until then.
- **Tests.** `PartialPartitionTest.NodeReportsShardThatItDoesNotReach` and `DiagnosisTest.ReportsNodeThatDoesNotReachReadableShard`.
- **Cost.** One more metric, and a pass over the replica groups every 20 ms.

Only the connections for clients' reads count. A leader that cannot read the client rows has its own problem, and hands over.
