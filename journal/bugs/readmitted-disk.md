# A readmitted disk also rebound its copy

A model acting as tester found it on real processes (model-labelled). A log member moved to a copy of its directory, and back. The
stale copy then formed a quorum with one member while the original formed one with the other, and two players took the same sword.

## Cause

A process counted if the topology bound any of its disk IDs. The copy had the original's ID and its own, and was still verified by
its marker.

## Fix

A process counts in a quorum, or as a copy of a shard, only under its newest ID. Earlier IDs serve only to recognize an unverified
disk in a recovery election, and are dropped once the newest is bound. A disk that is verified, or about to be, always replaces
another in two records, even if it descends from it.

## Test

`CopyFormsNoQuorumAfterOriginalIsRebound` and its variant with a paused copy. `tests/model/disk_copies.pml` fails with
`WITHOUT_NEWEST_ID` and `WITHOUT_REVOCATION_FOR_VERIFIED_COPY`. The simulator has the new fault `fault_switch_to_copy`, but 200
random seeds did not show the bug.

## Cost

After a restart, the rows of a server without a log count as a copy only once the leader has bound its new ID.
