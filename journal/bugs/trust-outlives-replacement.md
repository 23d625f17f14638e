# A trusted disk counted after its replacement

A model acting as tester found it on real processes (model-labelled). `trust` ran on a current member during an outage. That
member later froze, was replaced and resumed. With a member that had missed a commit, it elected a leader.

## Cause

Trust overrode every binding, and ended only when the replica saw a new topology that bound its disk. For a disk that was already
bound, none followed.

## Fix

A trusted replica counts only in a recovery election, which binds and verifies it. Any verification ends the trust. It overrides
only the topologies that the server knew of when it was trusted, so it does not matter if the server freezes before a leader
reaches it.

## Test

`TrustEndsWhenClusterRecovers`, `TrustOverridesNoLaterReplacement`, `TrustOverridesEarlierReplacementAndSurvivesProcessRestart`;
`disk_copies.pml` with `WITHOUT_TRUST_LIMIT`; `fault_trust_disk` in the simulator.

That fault showed that the first version of the fix could leave a trusted disk worse off than an unverified one; see
`LeaderDoesNotRevokeRebootedDiskThatIsTrusted` and `TrustedDiskThatMissedItsBindingStaysIntact`.

## Cost

The log state has the new field `trusted_topology_index`. `trust` on an unbound disk must be repeated if a member with a newer
topology starts afterwards; `status` says so.

## No fix is possible for the rest

The members are a, b and c, and a' is a volume snapshot of a's disk at time T. Each side has a node and a client that commits.

| Run | From T on | Promise |
| --- | --- | --- |
| 1 | a and c are destroyed. a' starts, and is trusted | a' holds all that a acknowledged, so `trust` restores the service: a' and b commit |
| 2 | b is destroyed. a' never starts | A log minority is down, so service continues: a and c commit |
| 3 | a' starts, and is trusted. A partition separates a' and b from a and c | |

In run 3, the side of a' has the disks and messages of run 1, and the side of a those of run 2. Both commit, and neither has the
other's commit. A lease or a delay does not help, since the partition can outlast it. Only stopping the original before `trust`
excludes run 3. `KnownIssueOriginalOfTrustedCopyKeepsQuorum` is the expected failure.

For `trust` on another member, see [trust-beside-original.md](trust-beside-original.md).

**Present tests.** `OriginalOfTrustedCopyKeepsQuorum` records the loss, which the guarantees exclude.
