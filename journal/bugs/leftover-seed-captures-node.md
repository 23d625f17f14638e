# One leftover seed captured a node

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** One of a node's four `--tables` was a running server of an earlier cluster with the same cluster ID. The node started
  before its own table servers, and kept serving the earlier cluster after all three had returned. An acknowledged commit was lost.
- **Cause:** A node compared its cluster with those of its other seeds only after an introduction, and not after a seed had answered.
- **Fix:** It also stops its service when more than half of its seeds have answered only for another instance.
- **Test:** `NodeLeavesClusterWhenMostSeedsBelongToAnother` and `NodeStaysWhenMinorityOfSeedsBelongsToAnotherCluster`. The tester's script
  passes. In its variant with a log member as the seed, the commit now fails with `wrong_cluster`; the script expects service there.
- **Cost:** One connection for each foreign seed.

## No fix is possible for the rest

Until the other seeds answer, the node's input equals that of a node of the earlier cluster whose other seeds are down. That one must
join, since one table server is enough by the manual. With at most half of the seeds foreign, it equals that of a node whose drained
seed was reused, which must keep serving. The expected failure is `KnownIssueEarlierClusterCapturesNodeThroughItsOnlyRunningSeed`.

## Defects of the first fix

Another tester, also a model, found these on real processes.

| Defect | Fix | Test |
| --- | --- | --- |
| A new cluster on two drained machines stopped every node of the healthy one | Addresses that the node's topology records do not count. Those drained before 0.2.0 have no record, which the upgrade step for `--tables` covers | `NodeStaysWhenMostOfItsDrainedSeedsAreReused` |
| A node that started before `init` dropped its links to those seeds, and stayed captured | It keeps the link to a seed without an instance | `NodeLeavesClusterWhenMostSeedsAreInitializedAsAnother` |
| A stopped node sent new clients to the other nodes of the earlier cluster | It sends no node list. See also stopped-node-binds-client.md | `NodeLeavesClusterWhenMostSeedsBelongToAnother` |

**Present tests.** Since 884370dd every server has a generated cluster ID, and no node leaves its cluster.
`EarlierClusterCapturesNoNodeThroughItsOnlyRunningSeed`, `NodeJoinsItsClusterThroughMinorityOfSeeds`, `NodeWithLeftoverSeedWaitsForInitialization`.
