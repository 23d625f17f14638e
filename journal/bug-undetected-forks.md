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
separate them, and a grant phase ends as a recovery only if the pre-vote has skipped epochs. A replica saves an advanced commit
point once a second.

## Test

`ForkByTrustedCopiesIsDetected`, `ForkByTrustedCopiesIsDetectedAfterTrim`, `ForkIsDetectedByMemberWithoutFlushedRows`.

## Cost

Up to two more syncs a second on each log replica, and fewer if a sync takes over 50 ms. The effect on latency was not measured.

## What remains

A member proves a fork only by a commit that it has saved as such. If all commits that the copies lack fall into the last second
before it crashed, its log equals that of a member with an uncommitted suffix, which must not stop the service. A client that saw
such a commit still reports the fork.
`KnownIssueMemberThatSavedNoLaterCommitProvesNoFork` is the expected failure.
