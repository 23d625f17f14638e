# `status` named former log members

A model acting as tester found it on real processes (model-labelled). After an upgrade with one member missing, `status` showed an
obsolete membership and advised `trust` for a former member.

## Cause

It preferred any node's committed topology to the newer one in the logs, which the election uses.

## Fix

Without a leader, it takes the topology of the log with the highest position if that is newer.

## Test

`TakesMembersFromHighestLogOnlyWithoutLeader`.

## Cost

None.
