# Open: each election permits more log while two replicas are down

- **Found by:** A tester, which is a model (model-labelled), on real processes.
- **Symptom:** Commits stopped at [the bound](log-grows-without-two-replicas.md) of 2 GiB. After a kill of the leader, all further 400 MiB committed at once. 0.3.0 has no bound.
- **Cause:** `CommitThrottle` counts bytes from the start of the lease, and a new leader knows no position of a replica that is down.
- **Not attempted:** The leader would need the size of the untrimmed log from the log replicas.
- **Test:** `CommitThrottleTest.ElectionKeepsBoundOfLog`, an expected failure.
