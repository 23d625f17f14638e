# Full log disks kept the log for a server that never returned

A model found it by reading, and reproduced it in the simulator (model-labelled). Most log disks filled while a table server was absent.
Commits then failed with `out_of_space` or `no_leader` for as long as that server stayed away.

## Cause

The log was kept for the server until its shards had moved, and moving them needs a commit.

## Fix

While full disks prevent commits, a trim passes a server that has been disconnected for `--dead-server-timeout`, with or without a
leader. Two connected replicas of every shard must still have flushed the records.

## Test

`FullLogDiskTest.CommitsResumeWithoutDeadServer` and `...AfterLossOfLeader`; `LogTrimmingTest.FullLogIsKept...`.

## Cost

Such a server copies its shards again if it returns. Without a leader, the timeout counts from the start of that outage. While a shard
has fewer than two connected replicas, the log is still kept, since it is the second copy of its commits.
