# A node that reached no other node could not commit

A model acting as tester found it on real processes (model-labelled). The node reached the log quorum and all shards, and its
commits failed with `no_leader`.

## Cause

Only nodes relayed commits. The lease was not vacant, so the node rightly started no election.

## Fix

After three failed searches for a relay, the node asks a log replica for a tunnel to the lease holder's peer service. Credits and
announcements pass through it as on a direct link. The node's reports do not, so it becomes no standby. It offers no relay to
others either: two such nodes would keep leaving their tunnels for each other. Any other route to the same epoch ends the tunnel.

## Test

`PartialPartitionTest.NodeThatReachesOnlyTableServersCommits`, also with each replica paused or cut off from the leader, and after a
failover.

## Cost

One new message. A tunnel's requests pass through the thread of the log replica. The first commit waits about 2 s for the tunnel.
