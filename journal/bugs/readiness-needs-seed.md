# A server without a log was never ready after its seeds had left

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** `/health/ready` advised `tillerkv init` on a healthy cluster.
- **Cause:** The health check looked for the cluster only at the configured `--tables`.
- **Fix:** It also queries the log members that the server names in its `Hello`.
- **Test:** `test_server_without_log_is_ready_after_its_only_seed_has_left`.
- **Cost:** None.
