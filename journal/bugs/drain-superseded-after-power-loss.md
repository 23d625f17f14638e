# `drain` reported a later request that did not exist

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** After a power loss, `drain` failed with "a later request for t3 has superseded this one". It repeated in 2 of 2 runs with
  two earlier requests for that server, and a former log member that started before the current ones.
- **Cause:** Before the first election, a node can hold an old topology. The command took `admin_sequence` from it, and the attempt timed
  out. The next attempt read the current number, and took the earlier requests for later ones. `replace-log` and `--cancel` share the code.
- **Fix:** The command sends no request through a node that reaches no leader, and retries until `--timeout`. The checks that protect
  `--cancel` from a delayed `drain` are unchanged.
- **Test:** `test_drain_takes_no_admin_sequence_from_node_without_leader`. The reproduction passed in 2 of 2 runs.
- **Limit:** The error remained possible through a node with an old topology; see [old-topology-supersedes-request.md](old-topology-supersedes-request.md).
