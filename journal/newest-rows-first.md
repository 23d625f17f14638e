# A rebuild copies the newest rows first

## Problem

A rebuild copied every version since the oldest retained one before the shard had three replicas again. Under overwrites of large values that was 13 times
the rows, and 16 times under an open snapshot. In a large run, copies onto nearly full disks also failed repeatedly: they started at a version that
expired at once, and such a disk gives up an expired version even if a copy holds it.

## Decision

Each transfer first asks the other replicas of its shard what they hold.

| They answer | The copy includes |
| --- | --- |
| Three have the rows, so this is a planned move | All history, for which the leader waits anyway |
| Two that stay hold the whole history, pins included | Only the newest rows |
| One answers, and another is silent | The versions from the oldest pin on |
| Anything else | All history |

The target thus needs no word from the leader that a server is dead. Two replicas keep the history, and the third refuses the versions that it lacks.
A copy with history starts a sixth of the retention period inside it, so a planned move waits up to 10 s for its history to be complete.

## Results

1,000 values of 50 kB were overwritten 150 times a second, and one of three servers lost its rows. The figure is the bytes copied for each byte of rows.
There is no second pass, so it is also the total. The machine was shared and overloaded.

| | Release 0.4.0 | Now |
| --- | --- | --- |
| No snapshot | 12.8, in 72 s | 1.09, 1.05 and 1.11, in 2 to 3 s |
| An open snapshot | 16.1, in 55 s | 1.30, 1.09 and 1.05, in 1 to 6 s |

The excess over 1 is what was written during the copy. The run with 1.30 took 6.4 s, and missed the goal of 1.2.

## Costs, and what was not built

- **A second rebuild of a shard within the same history copies that history first,** at the old cost, because only one other replica then holds it.
- **An open snapshot keeps [two copies](bugs/snapshot-keeps-two-copies.md).** A second pass would avoid both costs. The store can rewrite a range from an earlier
  version only while that range is missing, and the row history has no layer for versions below those of an available range.
- Omitting the history from planned moves too would be simpler, but each would then wait a whole retention period.

A first version omitted the history whenever fewer than two replicas answered. After a short outage of all three, a planned move then waited 60 s,
because a server that has timed out is not asked for 30 s. `ImportTest.StalledMoveEndsPublicationAtTimeout` showed it.
