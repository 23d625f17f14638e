# Each leader change restarted the timeout for a dead server

A model found it during development (model-labelled). With leases shorter than `--dead-server-timeout`, no rebuild ever
started.

## Cause

Only the leader's memory held the duration of an outage.

## Fix

The topology holds it, in steps of a fifteenth of the timeout, and at least 2 s. A new leader continues the count once it has
seen the outage for 2 s itself. Any progress of the server clears it.

## Test

`StalledServerTest.OutageAccumulatesOverLeases`; `SeparateOutagesDoNotAccumulate` checks the reverse.

## Cost

Two optional fields for each server in the topology, and about 15 topology records for each outage, or twice that for a log
member. A lease shorter than one step adds nothing.
