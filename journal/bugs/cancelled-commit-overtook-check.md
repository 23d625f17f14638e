# A cancelled asyncio commit, or a close, overtook the commits that waited for a check

Found by a model acting as tester (model-labelled), before any release had the bug.

- **Symptom.** While asyncio checked the holders of one commit, a cancelled later commit of its session took effect first. Commits that waited for the check of
  another session, and were cancelled together, took effect in the order of their cancellations. A `close` could also make earlier commits fail with `closed`.
- **Cause.** A cancellation ended the wait at once, and a cancelled check released the later commits although an earlier check was in progress.
  A `close` did not wait if the check had ended in the same iteration, although the waiting commits resumed only in the next one.
- **Fix.** All of them wait for one future that refuses cancellation, so a task receives its `CancelledError` when it resumes, in FIFO order.
  Without a check in progress, the wait takes one iteration.
- **Tests.** `test_cancelled_commits_keep_their_order_behind_a_check`, `test_close_follows_earlier_commits_whenever_their_check_ends`.
- **Cost.** The cancellation of such a call takes as long as the checks before it, each of which ends within 128 iterations of the event loop.
