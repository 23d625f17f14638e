# A leader that could not read client rows kept the lease

**Found by** a model acting as tester (model-labelled).

**Symptom.** A leader reached the log but no replica of the client rows. No new client could commit, and `status` showed no problem.

**Cause.** The loader retried without end, and the reasons for a handover covered only the log and the nodes.

**Fix.** After a read of client rows times out (2 s), `status` reports `throttled`, and the leader announces the key. Every node reads it
every 100 ms, and reports 10 successes in a row. The leader hands over to such a node, a standby first. If no node can read the key,
the lease stays, so there is no election loop.

**Tests.** `PartialPartitionTest`, for both cases.

**Cost.** Two new fields between nodes. There are no further reads while the leader's succeed.
