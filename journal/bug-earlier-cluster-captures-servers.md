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

## Test

`EarlierClusterCaptures...` (three variants) and `NodeWithoutClusterForwardsNoCommitToEarlierCluster`.

## Cost

The topology has the new field `table_addresses`. A process with no running seed is not introduced if one of its seeds never
belonged to the cluster.

## What remains

A node stores nothing. If an earlier cluster knows its address and all of its seeds, and none of those answers, it cannot tell
that cluster from its own after a replacement of all seeds, and joins it. Another `--cluster-id` prevents that.
`KnownIssueEarlierClusterCapturesNodeWhoseSilentSeedsWereAllItsOwn` is the expected failure.
