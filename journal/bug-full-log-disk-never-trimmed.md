# A full log disk was never trimmed again

A model acting as tester found it on real processes (model-labelled). A log disk filled while the log was kept for an absent
server, and stayed full after its return.

## Cause

A replica did not trim while a write had failed, and a trim queued behind that write. The leader also planned no trim while a
topology was uncommitted.

## Fix

A trim overtakes the pending writes. It saves the last durable state with only the base changed, and pending states inherit
that base. A replica also trims before it installs the leader's base. One sync takes about 16 MiB at most, so that it fits
into a recycled segment. While full disks keep a topology uncommitted, the leader trims what all servers have flushed.

## Test

`FullLogDiskTest.IsTrimmedWhenAbsentServerHasReturned`, with one and with three full disks.

## Cost

None known. If the leader is lost while most log disks are full, no node can be elected to trim them.
