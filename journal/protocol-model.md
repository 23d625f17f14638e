# A Spin model of the lease protocol

## Problem

The rules for restarted replicas go beyond Raft: a replica may return with an old or empty disk, and must not be able to
undo a commit. The counterexamples behind those rules take six to ten ordered steps, which random tests rarely produce.
We wanted an exhaustive search that fits in CI, and evidence that each rule is needed.

## What is modelled

Three replicas, and two or three candidates that each make one attempt. The model was written from the protocol's rules, not from the code.

| Abstraction | Why it loses no safety violation |
| --- | --- |
| No timers and no pre-vote; a candidate starts at any time and never steps down | Those only remove behaviours. |
| A request and its reply are one step | A late request equals a later send, because the sender never stops. A leader keeps every acknowledgement, also across the replica's restart. |
| A log is a bit set, with up to four records for each candidate | Logs are paths in a tree, so a prefix is a subset and position order is numeric order. |
| An old disk is any lower promise with any prefix of a leader's log | It includes every real backup, without a backup in the state. |
| One binding for each unverified start, created while both other replicas are verified | Only they can commit it, and one that fails is an ordinary record. |
| A record is created in the step of its first delivery | It has no effect before. |
| Any leader verifies a replica that holds its committed binding | The implementation requires more: that leader's own commit and whole log. |

A fault is one restart or reboot, with or without an old disk, or a power loss of all replicas. One replica at a time may
lack state. The properties: one leader for each epoch; one committed log; and every quorum that could elect a leader now
would give it all committed records. The last one finds Raft's figure 8 with three candidates instead of four.

With `UNREADABLE_BLOCKS`, any number of replicas may instead start with a provisional truncation, whose appends the next restart undoes
([bugs/partial-refill-blocks-election.md](bugs/partial-refill-blocks-election.md)).

Left out: five replicas, membership changes, log trimming, unsynced writes, reads and liveness. The simulator has to cover
those.

## Making it fit

States stored, on a shared 32-core machine; times vary by 2x.

| Candidates, faults, batches | First version | Final | Time | In CI |
| --- | --- | --- | --- | --- |
| 2, 1, 1 | 1,766,242 | 245,656 | 1 s | for removed rules |
| 2, 2, 1 | not finished in 100 s | 2,564,375 | 14 s | yes |
| 3, 0, 3 | | 198,407 | 1 s | yes |
| 3, 1, 0 | | 1,709,624 | 8 s | yes |
| 3, 1, 1 | not finished in 100 s | 8,431,325 | 45 s, 1.2 GB | no |
| 2, 3, 1 | not finished in 100 s | 15,060,471 | 107 s, 1.6 GB | no |

None of the final searches finds a violation. The reduction came from four changes that were made together, so their
separate gains are not known: one catch-up record instead of one for each candidate, forgetting acknowledgements of
committed records, forgetting the votes of a candidate that cannot win, and symmetry in the choice of the faulty replica.

Verification later changed from a confirmation round to the commit of a disk binding ([identity.md](identity.md)). A direct
model, in which each leader could bind again at any time, had 980,473 states at size 2, 1, 1 and did not finish 2, 2, 1 or
3, 1, 0 in 100 s. With one binding for each start, and records created at their first delivery (both changes together), the
sizes in CI have 105,643 (2, 1, 1), 1,504,079 (2, 2, 1), 90,725 (3, 0, 3) and 833,592 (3, 1, 0) states, and hold.

## Findings

**The recheck must compare the holder, not only the epoch.** With a recheck of incarnation and epoch, as first planned,
two faults give one epoch two leaders:

1. X wins epoch 1 with A and B. Y, which also asks for epoch 1, gets C.
2. A loses its disk, grants epoch 1 to Y while unverified, and then catches up from X.
3. B loses its disk and grants epoch 1 to Y.
4. Y has heard from all replicas, and each still holds epoch 1, so Y wins too.

The implementation was already safe: a leader's heartbeat replaces the holder, and the recheck compares it.
`WITHOUT_HOLDER_RECHECK` keeps the case.

A wrong guess: we first removed "truncation" by letting the replica keep both records. That found nothing, because a set
with both records is not a log. The two meaningful removals are counting a mismatching record as a match, and truncating
more than the mismatching suffix.

| Removed rule | Smallest size tried that fails |
| --- | --- |
| Fence; one grant for each epoch; recheck; adoption; alignment; truncating only at a mismatch; counting only verified acknowledgements | 2, 1, 1 |
| Rule 1: comparing the disk with the marker; including the promise in that comparison | 2, 1, 1 |
| Rule 2: waiting for the commit of the binding; a new disk ID at each unverified start | 2, 1, 1 |
| Rule 3: hearing from all replicas; holding the log after the vote | 2, 1, 1 |
| Holder in the recheck | 2, 2, 0 |
| Figure 8 rule | 3, 0, 0 |

## Differences from the implementation

From a model-labelled reading of `src/store/lease/` and `src/table/log/`. In each, the implementation allows less.

- The marker holds an incarnation and a write count, not a promise and a position, so it rejects every older disk.
- An election that hears from all replicas also needs a quorum of disks that are not known to have lost state.
- A leader forgets a replica's acknowledgements when its connection closes.
- A candidate adopts a position and fetches the records later, from a replica that still holds its epoch.
