# Open: a node with an unrecorded seed does not join while none of its seeds runs

- **Found by:** A tester, which is a model (model-labelled). It is what remains of [former seeds that blocked joining](former-seeds-block-joining.md).
- **Symptom:** A restarted node stays out if none of its `--tables` runs, and one of them has never belonged to the cluster. It joins once any of them runs as a member.
- **Cause:** A node has no disk. Without an answer from a seed, it joins only a cluster that has had table servers at all its seeds.
- **Failed attempt:** Requiring only most of the seeds passed the test. An earlier cluster with a copied ID then captured the node of a new one, and served its own rows to that node's clients.
- **Proof:** In both runs, the node has three silent seeds, and a cluster with its ID, which knows its address and has drained two of those seeds, introduces itself. A rule that joins in one run joins in the other.
  The refusal loses no data, and the capture does.
- **Tests:** `ReplacedSeedsTest.NodeJoinsDespiteUnrecordedSeed` is an expected failure. `CopiedClusterIdTest.EarlierClusterCapturesNoNodeWithOneUnrecordedSeed` is the other run, and fails with the attempt.
- **Cost:** None, since no change was kept.
