# `status` reported a node that had stopped its service as healthy

Found by a model acting as tester, on real processes (model-labelled).

- **Symptom.** A node stopped because [another cluster appeared at its seed](earlier-cluster-captures-servers.md). `status`, `wait` and
  `/health/ready` showed no problem, and the node counted as a tolerated failure.
- **Cause.** Its status lacked that state, and still named the leader, to which its link stayed open.
- **Fix.** It reports no leader, and a refusal to join with the seed and the remedy. No node that refuses to join counts as a tolerated failure.
- **Tests.** `IntroducedNodeLeavesEarlierClusterWhenItsSeedJoinsAnother` and `DiagnosisTest.DoesNotCountNodeThatRefusesToJoin`.
- **Cost.** None.

**Present tests.** Since 884370dd every server has a generated cluster ID, and no node leaves its cluster. `NodeIgnoresIntroductionByEarlierCluster`,
`DiagnosisTest.ForkMakesEveryServerUnreadyAndSuggestsNoTrust`.
