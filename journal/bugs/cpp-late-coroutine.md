# An unawaited C++ coroutine left half a transfer committed

Found by a model acting as tester (model-labelled).

- **Symptom.** A helper that first waited for a timer wrote after the commit. Only the debit was stored.
- **Cause.** Only reads in progress were checked.
- **Fix.** The promise of a `Future` coroutine sees its arguments. `run` fails if one with the attempt among them is unfinished
  one task after the function has succeeded. The delay lets a coroutine resume the function as its last action. Coroutines that
  were unfinished when the transaction started a watch do not count, because they may await it after `run`. Threads, captured
  transactions and `begin` remain undetected. Counting the copies of the handle would find some, but a correct program keeps
  copies for `abandon_run` and `get_commit_result`, a reference is invisible, and the coroutine that commits a `begin`
  transaction may itself have it as an argument. Up to the commit, such a correct program and the mistaken one make the same
  calls, so no check can tell them apart.
- **Test.** `UnawaitedWorkTest.CoroutineThatWaitsForAnotherEventFailsRun`; `CallbackThatWaitsForAnotherEventFailsRun` is
  expected to fail. `then` could see that its callback holds the transaction, but so does the timer of
  `CallbackMayHoldTransactionToAbandonRun`, a correct program that differs only in code that runs after the commit.
- **Cost.** A background coroutine that has the transaction as an argument, but never uses it again, now fails the run too.

**Present tests.** afb23838 replaced the check. `CallAfterCommitFailsAndEarlierWritesStand` records that the earlier writes still commit.
