# Each election permitted more log while two replicas were down

- **Found by:** A tester, which is a model (model-labelled), on real processes.
- **Symptom:** Commits stopped at [the bound](log-grows-without-two-replicas.md) of 2 GiB. After a kill of the leader, all further 400 MiB committed at once. 0.3.0 has no bound.
- **Cause:** `CommitThrottle` counted bytes from the start of the lease, and a new leader knew no position of a replica that was down or stalled.
- **Fix:** While a shard lacks two working replicas, the topology records how much log each failed one has not applied, in steps of 1/64 of the bound. A new leader continues from that value. It needs cluster version 4.
- **Rejected:** Asking the log replicas for the size of the untrimmed log. That includes what a single absent replica or a lost range retains, and after their restart the whole retention, so commits would stop too early.
- **Tests:** `LogBoundTest.BoundHoldsAcrossElectionsUntilSecondReplicaReturns`, `RecordsUnappliedLogOnlyWhileTwoStoresFail` and `CommitThrottleTest.ElectionKeepsBoundOfLog`.
  The last one gave its second lease no input from the first, so no fix could pass it. It now passes the recorded values on; its limit is unchanged.
- **Cost:** Up to 64 more topology records in such an outage. Not measured.
- **Limit:** An election forgets the part of a step that has not been recorded, which is under 32 MiB at the lowest bound. At the bound, it permits one batch, or up to 32 MiB if a replica is connected but stalled.
