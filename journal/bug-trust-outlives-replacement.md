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

## What remains

`trust` can still fork the history while one member has two disks that run. If a copy of a is trusted and serves with b, the
original and c have received no message and remain a quorum. No protocol prevents that, since `trust` means to proceed without c.

The model found a second case, `model_known_issue_trust_beside_copy`: b votes for a recovery that admits a copy of a, is cut off
before `epoch_start`, and is trusted beside the original. Awaiting every voter would prevent it, but would delay each recovery
from a power loss until the slowest member has caught up, and a member with a full disk would block it. Both elections write a
recovery point, by which the fork can be detected.
