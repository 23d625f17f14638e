# Full log disks prevented the election that would have trimmed them

A model found it in the simulator (model-labelled), while it fixed [the trimming of a full log disk](full-log-disk-never-trimmed.md).
If the leader was lost while most log disks were full, commits failed with `no_leader`, even after all servers had flushed the log.

## Cause

Only a leader trimmed, and an election needs a quorum that can write.

## Fix

A trim through committed records that every server has flushed needs no lease. While disk errors leave no writable quorum, each
node that does not lead asks the servers to flush, computes that index by the leader's rule, and sends it to the failing replicas in a
`TrimRequest`. A replica also keeps its durable commit index across epochs, so that it can still trim its cached records.

## Test

`FullLogDiskTest.CommitsResumeAfterLossOfLeader`, `CommitsResumeAfterRestartOfAllProcesses` and
`LogIsKeptForAbsentServerAfterLossOfLeader`.

## Cost

One new message, and `LogNotice.has_disk_error`. During such an outage, each node subscribes to the status of each table server.
For an absent server, see [full-log-kept-for-dead-server.md](full-log-kept-for-dead-server.md).
