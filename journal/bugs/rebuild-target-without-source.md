# A rebuild waited forever on a target that reached no replica

- **Found by:** A tester, which is a model, on real processes; the find is model-labelled.
- **Symptom:** A dead server's shard stayed at two replicas for 100 s, although another server could have copied it.
- **Cause:** The target reached the leader and the log, so it was healthy. Nothing examined the progress of its copy.
- **Fix:** The leader replaces a target that has copied no byte for `--dead-server-timeout`, and at least 30 s, with the next eligible server by name.
  It requires a healthy replica, because the partial copy may otherwise hold rows that no replica can read.
- **Test:** `StalledServerTest.RebuildReplacesTargetsThatReachNoSource`.
- **Cost:** The partial copy is discarded. A new leader starts the timeout again.
