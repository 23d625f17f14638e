# An election that waited for a hung disk ignored a returned replica

A model acting as tester found it on real processes (model-labelled). The first commit came 33 s after a working quorum had
returned.

## Cause

A candidate asked new members only before its grants, and renewed those until a timeout that doubled with each failed epoch.
The hung replica granted every pre-vote, so the epochs kept failing.

## Fix

The candidate keeps asking the other members while it waits. A replica whose oldest write has been pending for 1 s refuses
pre-votes, so that a candidate that depends on it blocks no other one. The timeout follows the lowest count of failed epochs
among the voters, because a lagging member never resets its own.

## Test

`FailedLogDiskTest.ElectionEndsSoonAfterQuorumReturns`.

## Cost

One more field in `LogStatus`. With very slow disks, an election starts only when their pending writes are done.
