# A session's commit that a full reservation refused was overtaken and aborted

- **Found by:** A tester, which is a model (model-labelled), in the review of a fix. No release has the bug.
- **Symptom:** Over 2,048 writers waited for a reservation. Each of 40 uncached sessions submitted two commits, the first to the reserved key. The second took effect at once, and the first failed with `aborted`.
- **Cause:** Only a held commit delayed its session's later commits. A refused one left no trace on the leader.
- **Fix:** The leader remembers a session's refused commit until it is resent, or until 2 s after that was due, and refuses the session's later commits meanwhile.
- **Test:** `ReservationLimitsTest.RefusedCommitOfSessionIsNotOvertaken`.
- **Cost:** The later commits wait, and can each need further resends. Not measured.
- **Limit:** A later commit with less than 1 s left still passes, and aborts the earlier one.
