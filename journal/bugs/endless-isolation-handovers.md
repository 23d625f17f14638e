# The lease kept moving while all nodes were cut off from each other

Found by a model acting as tester (model-labelled).

- **Symptom.** The nodes reached the table servers, but not each other. In the simulator, 4 nodes held an election about every 5 s
  for as long as the partition lasted.
- **Cause.** A leader that hears from too few nodes hands over, after a delay that stops doubling at 4.8 s. Nodes that committed
  through a log replica's tunnel counted as unreached.
- **Fix.** Once the lease has returned after two such handovers, the leader counts the tunnels too. A tunnel counts only after 1.5 s:
  without that, a leader whose replies were lost stayed, because its tunnels were constantly reopened. The same 4 nodes now stop
  after 10 elections, within 8 s.
- **Test.** `PartialPartitionTest.HandoversEndWhileAllNodesAreCutOffFromEachOther`.
- **Cost.** If the partition then heals for all nodes but the leader, their commits keep passing through the log replicas.
