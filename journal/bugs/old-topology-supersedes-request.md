# `drain` took earlier requests for later ones

- **Found by:** A model acting as tester (model-labelled), by reading the journal.
- **Symptom:** `drain` and `replace-log` could fail with "a later request has superseded this one", although none had been made.
- **Cause:** The command took `admin_sequence` from a node that reached a leader, but whose topology lacked two requests. If that attempt got no
  reply, the next one saw a higher number.
- **Fix:** The command first obtains the leader's commit index, through a request that is always refused. It takes `admin_sequence` only from a
  topology that includes this index.
- **Test:** `test_earlier_requests_do_not_supersede_drain_through_node_with_old_topology`.
- **Cost:** One more request, and about 100 ms.
- **Through a node of 0.3.0:** It does not report that index, so the error remained. The command now first sends an invalid request with the same `admin_sequence`. A leader of
  either release answers `conflict` if the number is old, and otherwise `invalid_argument`. The test's second case removes the index from the node's reply.
