# Three kinds of fork were not detected

A model acting as tester found it on real processes (model-labelled). After old copies had served, a current member returned, no
fork was reported, and its commits were overwritten or mixed with the other history: after `trust`, after trimming, and before a
flush.

## Cause

An election by trusted replicas counted as an ordinary one. It reused an epoch of the other history and left no recovery point,
which is the evidence that outlives trimming. A replica saved its commit point only with a topology, so after a restart its later
records passed for uncommitted.

## Fix

An election that needs a trusted replica is a recovery election. The recovery point is part of `epoch_start`, so no crash can
separate them, and a grant phase ends as a recovery only if the pre-vote has skipped epochs. Each append stores the commit point
in the same write. If no append follows within 50 ms, the replica saves it with its state. A save once a second, the first version of
this fix, left the last second of commits unprotected.

## Test

`ForkByTrustedCopiesIsDetected`, `ForkByTrustedCopiesIsDetectedAfterTrim`, `ForkIsDetectedByMember...` (four variants), and
`RecoversCommitPointAtEveryOffsetAroundBlockBoundary`.

## Cost

28 bytes in each frame, where earlier releases wrote zeros. After a pause in the commits, each log replica makes two more syncs, at most
once in 100 ms and in the duration of 20 syncs. Steady commits cause none. A delay of 10 ms exceeded the latency limit of `LogRelayTest`.
The effect on real disks was not measured.

## The last commits prove no fork

The copies may lack only the member's last commits: those that were in flight when it crashed, or that it had not yet saved as
committed, which takes 50 to 100 ms on a fast disk.
In both runs below, all three disks are copied at time T, c then stores record r, and all machines lose power before c receives another message.

| Run | a and b | What recovers and commits | Test |
| --- | --- | --- | --- |
| 1 | Receive nothing after T, so r is uncommitted | a, b and the copy of c | `UncommittedRecordOfReturningOriginalStopsNoService` |
| 2 | Store r, which is acknowledged | The three copies | `MemberThatSavedNoLaterCommitReportsForkAndKeepsCommit` |

The original of c then takes the place of its copy. The disks of a and b in run 1 equal their copies in run 2, so every running process has
the same state and messages in both. Run 1 has only a power loss and one old disk, for which the guarantees promise service.
So the cluster continues in both runs, and c [keeps r and reports it](fork-overwrites-last-commits.md).

An acknowledgement that waits until a quorum has saved the commit point changes neither run, since that quorum can be a and b. It would
make their originals report the fork, at the cost of a second sync for every commit. Waiting for c too would stop commits whenever one
member is down. A node or client that saw the commit still reports the fork.
