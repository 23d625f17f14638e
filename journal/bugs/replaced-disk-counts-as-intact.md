# The original of an admitted copy counted as an intact disk

A model found it by reading, and reproduced it in the simulator (model-labelled). The rebooted member b voted for a recovery that admitted a
copy of a, and missed its `epoch_start`. The copy and c committed. The copy then stopped, and c lost its disk. The original of a, b and
the empty c elected a leader, which served the old value, although the copy's disk held the commit.

## Cause

An election by all members needs a quorum of intact disks. The adopted log still bound the original, so it counted. The
[admissions](trust-beside-original.md) on b were consulted only for `trust`. They held only names, so using them here would have
blocked every election after an interrupted recovery.

## Fix

An admission also holds the disk ID. A disk is not intact while a member has an undecided admission for its name from whose ID it does not
descend. A voter keeps one admission for each name and ID prefix, so a later candidate's does not replace that of another disk. A candidate
wins an election by all members only with the disks that it has announced.

## Test

`ReplacedOriginalTest`, with and without a reboot of the original. `VotersOfInterruptedRecoveryStayIntactBesideEmptyDisk` checks the reverse.
`disk_copies.pml` holds with `EMPTY_VOTER`, and then fails with `WITHOUT_ADMITTED_DISK_ID`.

## Cost

`Admission.disk_id` is new, and `VoteRequest.admissions` replaces a list of names that no release has. A server without a log keeps about
25 bytes for each disk that a recovery admits. If a recovery with a copy is interrupted and another member then loses its disk, the original
needs `trust`, even if the copy committed nothing.

Comparing prefixes left [a variant of this loss](original-shares-disk-id-prefix.md).
