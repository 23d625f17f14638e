# A session's later commit overtook one whose holders asyncio was checking

Found by a model acting as tester (model-labelled), before any release had the bug.

- **Symptom.** A task that had just been cancelled still held the first of two transactions. `gather(first.commit(), second.commit())`
  applied the second before the first.
- **Cause.** The check waits for up to 128 iterations of the event loop, but later calls waited for only one, and a `close` for eight.
- **Fix.** Later commits, the session's later runs and closes wait for the checks that are in progress on their event loop.
- **Test.** `test_later_calls_and_close_wait_for_the_check_of_a_commit`.
- **Later.** [Cancellations and a `close` still broke the order](cancelled-commit-overtook-check.md).
- **Cost.** A later commit or close can wait for a check on its event loop. Not measured.
