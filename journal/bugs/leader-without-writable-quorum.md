# A leader that reached only one working log disk kept its lease

A model acting as tester found it on real processes (model-labelled). One member's disk failed or hung, and the leader lost
its link to a second member. Nothing committed for 75 s, until the run ended.

## Cause

A replica renews the lease without its disk, and no rule for a handover considered disks.

## Fix

Every node derives from the notices whether it reaches a quorum that can write, and reports that to the leader. A leader that
lacks one hands over to a node that has had one for 1 s. If no node has one, the lease stays, and `status` says why. A node
that the leader does not reach cannot report; it gets the lease after 4 s, with the usual backoff, if the unreachable members
could complete a quorum.

## Test

`FailedLogDiskTest.Leader*`, each with a failing and a hung disk.

## Cost

One more field in the nodes' reports. A handover to an unreachable node is a guess: if that node cannot win either, strict
snapshots stop too, as they would after any loss of that leader.
