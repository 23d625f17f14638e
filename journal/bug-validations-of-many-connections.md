# Open: the validations of many connections delay other clients

- **Finder:** A model (model-labelled), as the remainder of [bug-validations-delay-other-clients.md](bug-validations-delay-other-clients.md).
- **Symptom:** In the simulator, 20 connections each sent 1 MB of validations to a node with 10 MB/s to the leader. Another client's `snapshot()`
  took 439 to 669 ms in 13 seeds. Behind one such connection it takes under 200 ms. Every request succeeded.
- **Cause:** Each connection may put 1 MiB into the node's common queue, which is sent in arrival order.
- **Not fixed; no code was tried.** It needs round-robin scheduling among the connections, which replaces the queue that also resends after an election.
- **Test:** `ValidationFairnessTest.ValidationsOfManyConnectionsDelayNoOtherClient`, an expected failure.
