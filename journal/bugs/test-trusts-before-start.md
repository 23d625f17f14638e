# A test ran `trust` before the server listened

- **Found by:** Repeats of the tests on a busy machine.
- **Symptom:** `test_fork_stops_service_until_operator_keeps_one_history` once got "Connection refused".
- **Cause:** One of two starting members is enough for the nodes to report the fork.
- **Fix:** The test also waits for the report of each member.
- **Test:** That test.
- **Cost:** None.
