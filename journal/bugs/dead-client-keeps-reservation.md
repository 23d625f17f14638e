# A dead client kept its reservation for up to 30 s

- **Found by:** A tester, which is a model (model-labelled), on real processes.
- **Symptom:** A `run` whose attempts took 27 s exited after its third conflict. The writers of its key waited 27.5 s, against 8 s in 0.3.0. None failed, and other keys were not delayed.
- **Cause:** A reservation lasts for up to 30 s, so that slow functions do not starve. The leader did not learn that its owner had disconnected.
- **Fix:** A reservation ends with the path on which it was granted. The client's node releases it once that connection has closed, or has been silent for 2 s and four keepalive intervals.
  The leader ends it once that node has disconnected. The release is the request that clients have always sent, so the protocol is unchanged.
- **Tests:** `ReservationEndsWithConnectionOfOwner`, `ReservationEndsWhileOwnerIsSilent` and `ReservationEndsIfOwnerDiesWithItsNode`; `ReservationOfIdleOwnerLasts` is their control.
  Two older tests made their reservations on a connection that closed at once. They now keep it open.
- **On real processes:** Behind a reservation of 12.5 s, a writer waited 0.2 s after a kill of the owner and 2.2 s after its pause. Before the fix, it waited 6.1 and 12.5 s. One run each.
- **Cost:** A living client that changes its node, or whose node fails, loses its reservation, and so one attempt. Not measured.
- **Limit:** A node forgets a commit after 10 s. If a dead client's commit is held for longer than that and then gets a reservation, that reservation lasts for its whole duration.
