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

Each failed append also retires a segment, and the newest 64 MiB of records were never trimmed: in the simulator, 40 errors
left 43 segments. While a write fails, a replica now trims those records too.

## Test

`FullLogDiskTest.IsTrimmedWhenAbsentServerHasReturned`, with one and with three full disks, and
`StalledServerTest.IntermittentWriteErrorsDoNotAccumulateSegments`.

## Cost

A winner that replays from a replica with recent errors may get a shorter conflict history.
