# Open: a dead client keeps its reservation for up to 30 s

- **Found by:** A tester, which is a model (model-labelled), on real processes.
- **Symptom:** A `run` whose attempts took 27 s exited after its third conflict. The writers of its key waited 27.5 s, against 8 s in 0.3.0. None failed, and other keys were not delayed.
- **Cause:** A reservation lasts for up to 30 s, so that slow functions do not starve. The leader does not learn that its owner has disconnected.
- **Not attempted:** Nodes would have to report closed connections, and the client to renew its reservation through another node.
- **Test:** `ReservationLimitsTest.ReservationEndsWithConnectionOfOwner`, an expected failure.
