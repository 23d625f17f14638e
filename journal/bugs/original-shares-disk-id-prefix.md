# A replaced original passed for a descendant of its copy

A model acting as tester found it on real processes (model-labelled). Member a started once after a reboot, without a leader, and was then
moved to a copy of its directory. The copy and c committed. After a power loss, the original, b and an empty c elected a leader, which served
the old value.

## Cause

The IDs of consecutive unverified starts [shared their upper 32 bits](bound-disk-id-dropped.md), and elections compared only those. With
copies, these starts form a tree, and a prefix cannot tell an ancestor from a sibling.

## Fix

The prefixes are gone. A disk stores the ID of every unverified start since its last committed binding, and descends from exactly those IDs.
A `Hello` is limited to 4 KiB and has 32 of them; `LogStatus`, which every election reads, has the whole list when it is longer.

| Option | Why not |
| --- | --- |
| A new prefix when `directory_id` changes | A block-level copy can have the same device and inode numbers |
| A short list | It drops the bound ID after many reboots |

Reading showed the same mistake in the candidate: it accepted the vote of a descendant of the disk that it had announced, and bound that
descendant, while the voters' admission also covered its siblings. It now requires the announced ID itself. No test shows that schedule: the
voter would have to change, and vote twice, within a tenth of a lease duration.

## Test

`DiskIdsTest` compares the rule with the true ancestry after every sequence of five starts and copies of two disks. `DiskAncestryTest` runs the
schedule with 24 combinations of start counts, of which 16 served the old value; each also checks that the copy still recovers.
`disk_copies.pml` had always assumed exact ancestry, which is why it missed the bug. With `EMPTY_VOTER` the original now also becomes unverified;
it holds (13.9 million states), and fails with `WITHOUT_EXACT_ANCESTRY`.

## Cost

The state grows by 8 bytes for each unverified start until a binding is committed; on a server without a log it never shrinks. Beyond 32,768 IDs
the middle ones are erased, and a disk whose bound ID is among those needs `trust`. A voter keeps one admission for each ID instead of each prefix.
The releases 7d41fee and 05028c2 stored whole IDs or none, so their directories need no conversion.

A copy of the bound disk itself does descend from it, however old it is. Beside a lost disk that makes two bad disks of three, which is not tolerated.
