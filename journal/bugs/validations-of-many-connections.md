# The validations of many connections delayed other clients

- **Finder:** A model (model-labelled), as the remainder of [validations-delay-other-clients.md](validations-delay-other-clients.md).
- **Symptom:** In the simulator, 20 connections each sent 1 MB of validations to a node with 10 MB/s to the leader. Another client's `snapshot()`
  took 439 to 669 ms in 13 seeds. Behind one such connection it takes under 200 ms. Every request succeeded.
- **Cause:** Each connection could put 1 MiB into the node's common queue, which is sent in arrival order.
- **Fix:** `ValidationScheduler` admits 1.25 MiB of all connections together, by fair queueing, and 4 KiB more for each connection.
- **Test:** `ValidationFairnessTest.ValidationsOfManyConnectionsDelayNoOtherClient`: 449 ms without the fix, and under 200 ms with it.
- **Cost:** A node validates about 1.25 MiB of large read sets, or two larger requests, per round trip to the leader. Not measured on real processes.
