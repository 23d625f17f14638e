# `trust` succeeded without restoring the quorum (partly open)

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** One log member was dead, and another had an empty disk and no running log member in `--tables`. The `trust` command that
  `status` advised reported success, but no leader was elected. Commit 7d41fee recovered.
- **Cause:** The [rules against the capture by an earlier cluster](earlier-cluster-captures-servers.md) let a process join a minority of
  the log only if one of those replicas was its seed. A server that has not joined does not vote, but it accepted `trust`.
- **Fix:** Before the server has joined, `trust` changes nothing and fails with the remedy: a restart with a running log member in `--tables`.
- **Undone:** Joining a minority through a seed without a log. A second tester showed that this lets
  [an earlier cluster capture a node](leftover-seed-captures-node.md), which loses commits.
- **Test:** `test_successful_trust_restores_quorum`.
- **Cost:** The restart, which 7d41fee did not need. The tester's script makes none, and therefore still ends without a leader.
- **Open:** Recovery without that restart: `KnownIssueSeedWithoutLogBlocksTrust` is the expected failure.

**Present tests.** 884370dd fixed the open case: `TrustRestoresQuorumWithSeedWithoutLog`.
