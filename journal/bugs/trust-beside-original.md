# A trusted member formed a quorum with the original of an admitted copy

A model found it with the Spin model `disk_copies.pml` (model-labelled). The rebooted member b voted for a recovery that admitted a copy
of a, and was cut off before `epoch_start`. The copy and c committed. After `trust` on b, b and the original of a served without that commit.

## Cause

A recovery does not wait for its unverified voters, so b held no evidence that the original was excluded.

## Fix

A recovery's request for a vote names the members that it may bind to another disk, and each voter stores them with its promise. Such a
member's verified disk does not count beside a trusted one unless the adopted log has reached that epoch. Awaiting every voter would have
delayed each recovery until the slowest member has caught up.

## Test

`TrustedVoterOfRecoveryFormsNoQuorumWithOriginal`; `disk_copies.pml`, which fails with `WITHOUT_RECORDED_ADMISSION`. Two more scenarios in
`trust_beside_copy_test.cpp` show that `trust` still works after an interrupted or lost recovery.

## Cost

The log state has the new field `admissions`; there is no further sync. In this case, the cluster waits for c, or for `trust` on the
original too, which may be older than what its name has acknowledged. The model has three to four times as many states.
