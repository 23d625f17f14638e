# Joint consensus for the log members

## Problem

A replacement added one member and then removed one. With one member in each of three zones, the topology in between has four members, two of
them in one zone, and a quorum of three. The loss of that zone stops the log. Growing from three to five members passes through the same state.

## Options

| Option | Result |
| --- | --- |
| Remove first, then add | Two members tolerate no failure |
| Switch in one record | `{a, c}` of the old members and `{b, d}` of the new ones are disjoint quorums |
| A joint topology in between | Each half has a majority outside every zone, and any number of members changes at once. Chosen |

`tests/model/joint_consensus.pml` holds for a replacement with three candidates (5.2 million states), and with two candidates for 3 to 5 and 5 to 3
members (1.1 million each). It finds a violation without the old majority, without the new one, and if the final topology does not wait for the commit of the joint one.
It does not combine a change with restarts or disk bindings; the simulator does.

`log_members` lists all voters, and `log_incoming` and `log_outgoing` mark those of only one half. Code that asks whether a server is a member therefore
did not change. The two stored string fields became repeated ones, which have the same encoding. A four-member topology of an earlier release reads as a
change without learners.

## Placement

A dead member is not replaced if that would put a majority into one zone. The opposite choice would restore the tolerance of one further server while a
zone is down, but it would copy the log twice for each outage, and let one zone's loss destroy a log majority. `drain` selects it explicitly.

## Cost

With 15 table servers in three zones on one machine, a nearly empty log and one committing client, four runs of `resize-log` took 1.1 to 1.6 s. The slowest
commit took 12 ms, as it did without a change.
