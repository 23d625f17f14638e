# A log replica dropped its bound disk ID

A model acting as tester found it on real processes (model-labelled). A member rebooted 16 times, missed the record that bound its
newest ID, and rebooted 32 times more. After the loss of another disk, no election succeeded.

## Cause

The list held 32 IDs, and the replica could not know which of them was bound.

## Fix

The IDs of consecutive unverified starts share their upper 32 bits, and a recovery election compares those. Two entries therefore
cover any number of starts.

## Test

`DiskStaysIntactThroughRebootsBeforeAndAfterMissedBinding`.

## Cost

Two such starts differ in 31 random bits instead of 63.

The prefixes [lost commits](original-shares-disk-id-prefix.md), and a whole list has replaced them.
