# Two failed row stores let the log grow without bound

Found by a model acting as tester (model-labelled).

- **Symptom.** With two of a shard's three row stores failed, the cluster accepted every commit, and the log grew to 552 MiB with a
  retention of 1 MiB. The runbook promised throttling.
- **Cause.** Since 9bccd5d4 a stalled replica did not limit commits while another one applied records, but a trim needs two replicas.
- **Fix.** A stalled second-best replica permits 64 times the usual lag, which is 2 GiB. `status` then names it and its error.
- **Test.** `TableManagerTest.BoundsLogWhileTwoStoresFail`.
- **Cost.** Commits stop there, also if the log disks have more space. The count starts again with each leader, and replicas that are
  disconnected still set no limit.
