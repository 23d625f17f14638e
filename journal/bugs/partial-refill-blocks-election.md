# A partial refill of two log members left no leader

A model acting as tester found it on real processes (model-labelled). Two members restarted with an unreadable block, and the leader
started to refill both before it gave up its lease. After a restart with readable disks, no leader was elected until `trust`.

## Cause

A restart undoes the appends after a [provisional truncation](unreadable-block-truncates-log.md), so a replica recorded lost state
before the first one. Two such replicas left no quorum of intact disks.

## Fix

That rule is deleted. A disk is intact if it holds its promises and every record for which it counted in a commit quorum. A replica with
a provisional truncation is unverified and counts in none, its verification makes the refill durable first, and its promises are always
durable. The undone appends therefore equal lost messages. The leader uses an unverified replica's replies in two other places:

| Use | Why undoing the appends is safe |
| --- | --- |
| It binds a disk that has caught up after a revocation | The other members commit the binding and all earlier records. The disk counts only after its verification |
| A recovery awaits `epoch_start` on each voter whose newest ID is bound | The restart gives that voter a new ID, so it equals a rebooted voter, which is not awaited. It must [keep its admissions](undone-refill-erases-admission.md) |

## Tests

`QuorumWithUnreadableBlocksRecoversAfterPartialCatchUp` and `UndoneCatchUpKeepsCommitThatThirdMemberLacks` fail without the fix, and pass
with 200 seeds.

| Further check | Before | After |
| --- | --- | --- |
| Real processes, 10 MiB of log, `EIO` from `pread` | No leader in 2 of 3 runs; the third had no refill | 3 of 3 recover with all rows |
| Simulator, with an added fault that restarts any number of members with an unreadable block, and later without it; no other loss of a log | 10 of 92 seeds without progress | 2,974 seeds pass |
| The same with all other faults; it counts as a loss of the log | | 3,248 seeds pass |
| The same with all other faults, and no limit on it | | 1,500 seeds pass |
| `lease.pml` with `UNREADABLE_BLOCKS`: 2 candidates, 3 faults | | Holds in 8.2 million states |
| `disk_copies.pml` with `UNREADABLE_BLOCKS` | | Holds in 13.8 million states |

The added fault was a temporary patch, since a new kind of fault changes the schedule of every existing seed.

Further seeds without a limit found [one more bug](truncated-log-marked-obsolete.md). After its fix, 4,808 such seeds had no violation, and
one made no progress. In that one, two of five disks were erased, and a third member was killed between the two manifest writes of its
verification. It then counts as damaged until a leader verifies it, so three of five members had lost state.

## Cost

None. The block is still read again only at a restart.
