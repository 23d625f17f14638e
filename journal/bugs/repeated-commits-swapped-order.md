# Repeated commits of a session took effect in the order of their timeouts

Found by a model acting as tester (model-labelled), before any release had the bug.

- **Symptom.** During a pause of the nodes, commits 2 and 3 with caller-owned sequences waited behind commit 1. Commit 3 had the
  shorter timeout. Both were repeated after `unknown_outcome`, and 2 overwrote 3.
- **Cause.** `CommitOrder` listed a commit when it left the session's queue, which a timeout lets it do out of order.
- **Fix.** A commit gets its position at the first call of `commit`, and the list is sorted by it.
- **Test.** `SessionTest.RepeatedCommitsKeepTheirOrderIfTheirTimeoutsExpireInReverse`.
- **Cost.** A sort of the pending commits. Not measured.
