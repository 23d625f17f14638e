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

Both remaining cases have the same configuration, disk and input as a process that must rejoin after all its seeds were replaced.
Another `--cluster-id` prevents them.

- A node stores nothing. If the earlier cluster has never reached the later one, and no seed answers, the node serves the earlier cluster
  until a seed does: `KnownIssueEarlierClusterCapturesNodeOfClusterThatItNeverReached`.
- Before `init`, an empty table server with a member's name and only the earlier cluster's addresses as seeds equals a replaced disk. It
  joins, and `init` is refused: `KnownIssueEarlierClusterCapturesEmptyServerWithNameAndSeedsOfMember`.
