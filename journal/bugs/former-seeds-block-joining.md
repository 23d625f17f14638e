# Servers whose seeds were all replaced may not rejoin

A model acting as tester found it on real processes (model-labelled). It is a regression of the
[rules against the capture by an earlier cluster](earlier-cluster-captures-servers.md), which stay, because that bug lost commits.
While no server in `--tables` answered for the cluster, these processes stayed out, and `status` advised `init`:

1. a node that spells its seeds unlike the leaders;
2. a node whose seeds were drained or moved before the upgrade, since earlier releases recorded no former addresses;
3. a new table server, and every restarted node if that server runs at a seed's address.

## Fix

Each process reports the seeds at which it has reached its cluster, the log replicas pass them on, and the leader records them. That
fixes the first case. Unlike a comparison of resolved addresses, it also works after a former host name has been deleted.

A refusal is logged with its cause and remedy, `status` shows that of a node, and the upgrade steps say to update `--tables`.

## Test

`test_seed_spelling.py`, and `ReplacedSeedsTest`.

## Cost

One topology record for each new spelling.

## The other two cases are open

Each has the same configuration, disks and input as a run in which joining is a capture:

- In the second case, the cluster has no record of the seeds. So it is for the node of a later cluster whose table servers are down.
- The third equals a new cluster on the former machines, of which one table server and a node have started before `init`.

No rule can serve both runs, and the refusal loses no data. An attempt in which each drained server excused one unknown seed, and a node
waited only if half of its seeds had no cluster, allowed both captures by reading, and was dropped.
The expected failures are `KnownIssueSeedThatLeftBeforeUpgradeKeepsNodeOut`, which simulates the state after the upgrade, and
`KnownIssueEmptyServerAtFormerSeedAddressKeepsNodeOut`.

**Present tests.** `NodeWithUnrecordedSeedJoinsOnceSomeSeedRuns`, `NodeJoinsDespiteEmptyServerAtFormerSeedAddress`.
