# A copy counted beside its original after a recovery election

A model acting as tester found it on real processes (model-labelled). The machine of member a froze, a copy of its disk started, b
rebooted, and c had slow syncs. The copy and b acknowledged a commit. The original and c then elected a leader without it.

## Cause

An election that heard all members verified the copy under its original's ID. The copy and b then committed the new binding alone,
so the original and c were still a quorum.

## Fix

The `epoch_start` of such an election binds the new IDs of its voters. The leader verifies none of them until every voter that can
count in the adopted topology has stored that record. Every quorum of that topology then contains a log that excludes the
original.

## Test

`RecoveryWithCopyCommitsNothingWhileOriginalHasQuorum`; `disk_copies.pml` with `WITHOUT_AWAITED_VOTERS`. The model also found that
a request for verification outlives its connection, so `AppendReply.needs_verification` covers a pending one.

The safeguards `verify_epoch_start` and `verify_confirmation` have new scenarios, because counting only the newest ID prevents the
losses of their earlier ones, which remain as tests.

## Cost

If some members have rebooted and others have not, service resumes only when the latter have caught up. A power loss of all
members waits only for one whose newest ID was already bound.
