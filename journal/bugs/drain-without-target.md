# A drain whose only target was full never ended

A model found it during development (model-labelled). The drain was accepted, and one shard had no server to move to.

## Cause

The check counted full servers as working, and balancing moved shards from full servers to the only server with space.

## Fix

Such a drain is refused with the remedy. Balancing takes shards from a full server only if more than three servers can
receive them.

## Test

`ShardPlacementTest.RefusesDrainWhoseOnlyTargetIsFull` and `BalancingLeavesTargetForDrainOfEitherFullServer`.

## Cost

In a small cluster, only a drain or the timeout for dead servers moves shards off a full server.
