# A waiting commit of a session aborted a later one

Found by a model that read the code (model-labelled), before any release had the bug.

- **Symptom.** Commits 2 and 3 waited behind commit 1, and 3 had a caller-owned sequence and timed out. When 2 was sent, it aborted 3, whose repetition then failed. The outcomes were true.
- **Cause.** `CommitOrder` took every listed commit for an earlier one, but a timeout lists a commit ahead of its turn.
- **Fix.** Every commit of a session has a position, and waits only for lower ones.
- **Test.** `CommitTest.WaitingCommitAbortsNoLaterCommitThatTimesOutFirst`.
- **Cost.** Not measured.
