# An earlier cluster captured the servers of a later one

A model acting as tester found it on real processes (model-labelled). A node that started while its table servers were down joined
an earlier cluster with the same cluster ID, and its commits vanished. One reused address made three empty table servers join such
a cluster.

## Cause

A process without an instance joined any cluster whose addresses a handshake had passed. An empty log replica also joined the
first leader that appended to it. A leader added every subscriber of any replica that it reached.

## Fix

- A process joins the instance of one of its seeds. It accepts an introduction only if every seed is an address at which that
  cluster has had a table server, and no seed answers for another cluster. A table server must also find its name in the topology.
- A log replica grants and stores nothing until it has joined.
- Lists of subscribers hold only processes of the same instance, and notices of another instance are ignored.
- The leader probes the former addresses of its table servers, and records those at which another instance with its cluster ID answers.
  A process with such a seed accepts no introduction.
- A node that has joined only by an introduction stops its service when a seed answers for another instance.

## Test

`EarlierClusterCapturesNo...` (four variants), `NodeWithoutClusterForwardsNoCommitToEarlierCluster`,
`IntroducedNodeLeavesEarlierClusterWhenItsSeedJoinsAnother` and `NodeRejoinsOnceReusedSeedAddressHasReturnedToCluster`.

## Cost

The topology has the new fields `table_addresses` and `foreign_addresses`. The leader opens up to 16 connections a second to former
addresses. A process with no running seed is not introduced if one of its seeds never belonged to the cluster, or has been reused. A node
of the earlier cluster that has restarted with only former seeds stops when a cluster with the same ID is created at one of them.

## No fix is possible for the rest

Cluster A runs throughout, knows the address of process p, and has had a table server at each address in p's `--tables`. In each case p
decides whether to join A. Its command line, disk and messages are equal in both runs, so its decision is too.

| p | Run in which p must join | Run in which joining is a capture | Expected failure |
| --- | --- | --- | --- |
| A node | A has drained those servers, and they are off. p, a node of A, restarts | The same, but meanwhile cluster B was created at those addresses, unreachable from A, with p as its node. B's table servers are off, and p restarts | `KnownIssueEarlierClusterCapturesNodeOfClusterThatItNeverReached` |
| A table server with a member's name | The member's disk was replaced, and p starts on the empty one | p starts on an empty disk, and the operator is about to run `init` | `KnownIssueEarlierClusterCapturesEmptyServerWithNameAndSeedsOfMember` |

A node stores nothing, and A has received nothing from B. Waiting does not help, since the second run can delay B's servers or `init` for any time.
Release 7d41fee promises that "a server whose `--tables` have all been replaced rejoins the cluster" (`ServersWithReplacedSeedsRejoin`),
and that an empty disk is refilled without an operator. So p joins in both runs.

| Other input for p | Why it is no fix |
| --- | --- |
| A required instance ID on the command line | Every released command line stops working. `--cluster-id` already is that input, if the operator chooses a new one |
| A file in which a node stores its instance | A node has no directory that outlives it. Without the file, as in a new container, the runs are equal again |
| The client's instance | A new client has none |

**Present tests.** Since 884370dd every server has a generated cluster ID, and no node leaves its cluster. `ClusterJoiningTest.EarlierClusterCapturesNo*` and
`NodeIgnoresIntroductionByEarlierCluster`.
