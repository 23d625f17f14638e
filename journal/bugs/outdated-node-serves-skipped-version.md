# A node with an old topology served a skipped version

Found by reading, and reproduced in the simulator.

- **Symptom.** After an import had advanced the cluster past another cluster's versions, a node that had missed the new topology served a read and a feed at one of them.
- **Cause.** Only the node checked the skipped intervals, although it learns versions from commit replies before it learns the topology.
- **Fix.** The shard replica and the log replica check them too, by the topology at the point that they serve.
- **Tests.** `PartialRestoreTest.NodeThatMissedAdvanceServesNoSkippedVersion`.
