# Watches hung on a node that was cut off with one table server

**Found by** two models acting as testers (model-labelled).

**Symptom.** One node and one table server lost all other servers. A client of that node, which reached every node and only
waited for a watch or in `wait_until_fenced`, never saw later commits.

**Cause.** The node compared the replica's index with its own commit point, and both stood still. The client probed other nodes
only after a late request or a failed watch.

**Fix.** A node that has reached no log quorum for two checks, 500 ms apart, tells each client with watches so. The client
moves to a node that serves a probe of the leader. It also moves watches that it left on a former node. The registrations
stay in place meanwhile, so a client without a better node loses nothing.

**Tests.** `WatchTest.LeavesNodeThatIsCutOffWithOneTableServer`, `LeavesNodeThatReachesLeaderAndOnlyStaleTableServer` and
`LeavesFormerNodeThatIsCutOffWithOneTableServer`.

**Cost.** A `WatchReply` with ID 0 from a node is new; an older client ignores it. While the whole cluster has no quorum,
clients with watches probe other nodes.
