# A leader without the client rows ignored a node that it did not reach

Found by a model acting as tester (model-labelled).

- **Symptom.** A partition separated the leader from the replicas of the client rows and from the only node that reached them. Commits that
  missed the client cache timed out, and no handover followed.
- **Cause.** That criterion needed a report of the better node.
- **Fix.** After 4 s, a silent node is presumed to be better, as for appends. The successor learns the reason through its tunnel, and so
  does not return the lease merely because it reaches few nodes.
- **Test.** `PartialPartitionTest.LeaderThatCannotReadClientRowsHandsOverToSilentNodeWhichStays`.
- **Cost.** If the silent node cannot read the rows either, the handovers lose the conflict history in vain. They back off to one in 256 s.
