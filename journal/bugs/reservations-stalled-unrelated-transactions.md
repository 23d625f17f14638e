# Reservations of two keys stopped transactions on all other keys

Found by a model acting as tester (model-labelled).

- **Symptom.** When the first of two overlapping reservations ended, a node started no transaction until the second had ended, 3.5 s later.
- **Cause.** The released commits taught the node's backlog model a latency of seconds. More than 256 others were still held, so it refused
  every start, and got no sample that would correct it.
- **Fix.** Without replies, a node admits one transaction and one commit every 10 ms against the model. A reply that alone overtakes a long
  backlog replaces the model's samples.
- **Test.** `ReservationLimitsTest.HeldCommitsDelayNoTransactionOnOtherKeys`.
- **Cost.** A stalled leader receives up to 100 more commits a second from each node, within its credits.
