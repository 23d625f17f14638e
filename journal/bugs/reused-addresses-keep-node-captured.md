# Reused addresses kept a node in an earlier cluster

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** A node joined an earlier cluster through one of its four `--tables`, and kept committing there after the other three had
  answered for the later cluster. Two of those were addresses that the earlier cluster had drained. An acknowledged commit was lost.
- **Cause:** Seeds that the topology records did not count toward the foreign majority. See leftover-seed-captures-node.md.
- **Fix:** They count, provided that at least one foreign seed is unrecorded. A node whose `--tables` names only present and former
  servers of its cluster still keeps serving.
- **Test:** `NodeLeavesClusterWhenForeignMajorityIncludesUnrecordedSeed`. The tester's script passes.
- **Cost:** A probe connection for recorded seeds too. A node that is meant for the earlier cluster also stops if it has the same input:
  most of its seeds have answered only for the later cluster, and one of those is unrecorded, such as a spare address or one drained before 0.2.0.

## No fix is possible if all foreign seeds are recorded

The node then has the `--tables` and the replies of a node of the earlier cluster that restarted before its drained seeds were reused.
Counting those seeds was the first version of the rule, and stopped every node of a healthy cluster. The order of the replies does not
distinguish the two: in `NodeStaysWhenMostOfItsDrainedSeedsAreReused`, the healthy node also joins through one seed of three while the
others are silent. The expected failure is `KnownIssueEarlierClusterKeepsNodeWhoseForeignSeedsAreAllRecorded`.

**Present tests.** Since 884370dd every server has a generated cluster ID, and no node leaves its cluster.
`EarlierClusterCapturesNoNodeWithSomeOfItsFormerAddresses`, `EarlierClusterCapturesNoNodeWithOnlyItsFormerAddresses`.
