# Clients alternated between a node without reads and one without commits

Found by a model acting as tester (model-labelled).

- **Symptom.** In a partial partition, clients with a timeout of 1 s had no commit for over 20 s, although two nodes worked.
- **Cause.** The client moved to the first node that served the one probe that had failed.
- **Fix.** Once a read has been late, a node that serves that probe gets the other one too. A node that serves only one is
  chosen only if none of the round serves both.
- **Test.** `ConnectionTest.PrefersNodeThatServesBothReadsAndCommits` and `MovesForReadsWhileNoNodeHasLeader`.
- **Cost.** One more round trip before a move. Without a node that serves both, the move waits for the end of the round.
