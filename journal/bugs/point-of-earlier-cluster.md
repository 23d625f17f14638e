# A read-only client stopped a cluster with a point of an earlier one

A model acting as tester found it on real processes (model-labelled). The cluster had been created again with the same
certificates. A client presented a tagged commit point of the earlier one under the new instance ID, and all servers recorded a
fork.

## Cause

The tag covered the cluster ID, but not the instance.

## Fix

The tag covers the instance ID.

## Test

`RefusesPointOfOtherInstanceWithSameKey`.

## Cost

Tags of an earlier release are invalid.
