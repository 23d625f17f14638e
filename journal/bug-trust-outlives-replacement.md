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

A copy of a is trusted and serves with b, while a partition separates both from the original of a and from c. The copy and b have the
same input as after a reboot of a and the death of c, where `trust` must restore the service. The original and c have the same input
as after the death of b, where service must continue. Both sides therefore commit. `KnownIssueOriginalOfTrustedCopyKeepsQuorum` is the
expected failure.

For `trust` on another member, see [bug-trust-beside-original.md](bug-trust-beside-original.md).
