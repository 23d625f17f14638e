# A deposed leader confirmed renewals, so healthy owner leases ended

Found by a model acting as tester (model-labelled).

- **Symptom.** The leader and one other node were cut off. With a TTL of 0.5 s, up to 9 of 24 leases ended, although their engines reached
  all nodes.
- **Cause.** The old leader answered renewals at once for 600 ms. Engines whose two paths both led to it looked for no other, while the new
  leader counted their TTL.
- **Fix.** The reply to a renewal waits until a quorum has confirmed the leader's lease, like that to a validation.
- **Test.** `DeposedLeaderTest.RenewalOfOwnerLeaseIsNotConfirmed`, and
  `OwnerLeaseTest.HealthyLeasesOutlivePartitionOfLeaderWithAnotherNode`.
- **Cost.** Renewals cause rounds of confirmation, which concurrent ones share. Those write nothing.
