# `trust` succeeded without restoring the quorum

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** One log member was dead, and another had an empty disk and no running log member in `--tables`. The `trust` command that
  `status` advised reported success, but no leader was elected. Commit 7d41fee recovered.
- **Cause:** The [rules against the capture by an earlier cluster](bug-earlier-cluster-captures-servers.md) let a process join a minority of
  the log only if one of those replicas was its seed. A server that has not joined does not vote, but it accepted `trust`.
- **Fix:** Any running seed of that cluster suffices, with or without a log. If every seed is dead, nothing says which cluster the operator
  means, so `trust` changes nothing and fails with the remedy.
- **Test:** `test_successful_trust_restores_quorum`.
- **Cost:** With only dead seeds, the server needs a restart with another `--tables`. The tester's variant with a dead seed does not do
  that, and therefore still ends without a leader.
