# Further damage during a repair stopped a replica for good

Found by the simulator (`--owner-leases`, seed 1855), on the memory store. It was not shown on real processes.

- **Symptom.** A table server logged "replacing the damaged rows" and "the row store failed" in turn, and never applied another record.
- **Cause.** The erasure of a damaged range must be durable before its block is removed, and that flush came up to 1 s later. An atomic mutation of a second
  damaged range stopped the store first. Each reopening lost the erasure and met the same record, and the second range is located only after the first repair.
- **Fix.** A store that is reopened during a repair flushes the erasure before it applies a record.
- **Test.** `RangeRepairTest.RepairEndsAlthoughFurtherDamageStopsStoreBeforeItsFlush`.
- **Cost.** That reopening waits for one small flush. If the flush lacks space, the cycle lasts until there is some.
