# A former log member reported a fork that did not exist

- **Found by:** A model acting as tester (model-labelled), by reading. The test reproduced it.
- **Symptom:** A member went down with 20 uncommitted records. An idle cluster replaced it, and then recovered from a power loss at a lower index. On its return the
  server stopped with "the history may have forked".
- **Cause:** It took any recovery inside its uncommitted records, in which it had not voted, for the vote of an older copy of its disk.
- **Fix:** A recovery that adopted a log of a later epoch than those records is no evidence: the election of that epoch had already decided them. If that election
  was itself a recovery, it has its own recovery point, which is still checked.
- **Test:** `FormerMemberWithLongerLogOfEarlierEpochReportsNoFork`.
- **Cost:** None. A recovery by a leader of 0.3.0 does not record that epoch, and is judged as before.
