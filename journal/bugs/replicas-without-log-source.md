# Two table servers without a log source stopped all commits

A model acting as tester found it on real processes (model-labelled). Two of five servers lost only their links to the log
members. After 32 MiB of log no commit succeeded, and the servers were never replaced.

## Cause

The leader still received their statuses, without an error. One was the second-best replica of a shard, and so limited the
log.

## Fix

`OutageTracker` judges a server by its progress. One that has learned of no newer record for 2 s while it is behind counts as
disconnected. One that applies nothing for `--dead-server-timeout`, for any reason, is dead. `status` names the missing
source.

## Test

`StalledServerTest.ReplicasWithoutLogSourceDoNotThrottleAndAreReplaced`.

## Cost

Commits can still wait for the 2 s of the detection.
