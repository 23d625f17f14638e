# Leaders handed over while they drained the backlog of an outage

A model saw about three elections in each retry storm on real processes (model-labelled).

## Cause

A backlog that does not shrink counted as proof of a slow leader. But a node admits a waiting transaction for each one that
commits, so the held commits stay level during the whole drain.

## Fix

The leader extrapolates each earlier rate that is below its present one. If that exceeds the committed version by the
backlog, an outage explains the backlog, and the lease stays. A backlog is also announced only from its second sample,
because the first has no rate; that part has no test of its own.

## Test

`SuccessorTest.DrainAfterOutageCausesNoHandover`.

## Cost

A slow leader stays for as long as it is faster than the load before the outage.
