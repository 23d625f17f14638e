# A session's older commit overwrote a newer one if the caller owned a sequence

Found by a model acting as tester (model-labelled).

- **Symptom.** `commit(id, 1)` and then `commit(id, 2)` set one key. After a node's pause or an outage, the key held the first
  value.
- **Cause.** The leader orders only the sequences that a session assigns. The numbers of caller-owned ones imply no order.
- **Fix.** `CommitOrder` sends a commit with a caller-owned sequence only when all earlier ones are decided, and holds later ones
  until it is. It decides an earlier unknown outcome by `GET_OUTCOME`. A second, assigned sequence in each request would have
  needed a new field in the client row, because `last_committed_sequence` must keep reporting the caller's numbers.
- **Test.** `SessionTest.CommitsKeepTheirOrderWhoeverAssignsTheirSequences` and
  `UnknownCommitsWithCallerSequencesCanBeRepeatedInOrder`.
- **Cost.** A session makes one commit with a caller-owned sequence per round trip. Commits without a session are unaffected.
