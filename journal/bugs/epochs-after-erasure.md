# A takeover beside an erased log replica took several epochs

A model saw it once in a fault test on 41 machines (model-labelled): five epochs in 4 s did not serve. The simulator shows
additional epochs with limited links into the nodes. That the causes on the machines were the same is not proven.

## Cause

Both other replicas are then needed for every commit. Three transfers filled the link from one of them to the new leader, so
that the replicas suspected it: the fetch for the erased replica before `epoch_start`, a tail taken from the erased replica,
and the first 8 MiB of its refill.

## Fix

The leader fetches only for a voter that the quorum needs, or after one lease duration. The tail comes from a current replica
(tail-from-stale-replica.md). The refill's window starts at 512 KiB, and doubles every 500 ms.

## Test

`SuccessorTest.TakeoverDoesNotWaitForErasedLogReplica`.

## Cost

An optional window in `FollowRequest` and `FollowProgress`.
