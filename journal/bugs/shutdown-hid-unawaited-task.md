# The end of `asyncio.run` hid an unawaited task, and half of a transfer committed

Found by a model that read the code, and in further forms by a model acting as tester (model-labelled).

- **Symptom.** A function of `run` or a block debited an account, and forgot to await the task of the credit. `main` returned, and the debit committed alone, with exit status 0.
  0.3.0 does this if the function is reading. If a callback started the task, only an unreleased fix did. That fix also refused a block that had started an unrelated task.
- **Cause.** The shutdown lets the call finish, but cancels the task, which then no longer holds the transaction.
  A first fix looked for the task's `CancelledError`, which `gather` or an `except` clause removes. Another looked for tasks only at the start of the check.
- **Fix.** One rule replaces both. Before any cancelled task resumes, `_shutdown_references.py` copies the references of all tasks, so the usual proof still finds the holder.
  It omits the calling task, a task whose cancellation the library has deferred, and one that the application had cancelled when the check began.
  That omission was a regression, which a further tester found and fixed: a forgotten task that awaited its own `run` committed half in 37 of 40 timings.
  Raising the deferred cancellation now keeps the variables of that task's callers, and 0 of 40 do. No other tester has seen this part.
- **Tests.** `test_end_of_asyncio_run_hides_no_unawaited_task`, `test_end_of_asyncio_run_releases_no_transaction`, `test_end_of_asyncio_run_commits_beside_harmless_task`.
- **Cost.** The variables of cancelled tasks live until the tasks with a pending call have ended. Time was not measured.
  A function that has cancelled a holder itself, without awaiting it, can fail if it is reading at the shutdown. That is reported.

## If the forgotten task uses another transaction

Found by a model acting as tester (model-labelled). The omissions above caused it, so 0.3.0 does not have it.

- **Symptom.** Half of a transfer committed if the forgotten task ran a block in its `finally` clause, awaited a task inside its own `run`, or had the credit in a done callback.
- **Cause.** A task's references were dropped for all transactions when one of its own calls continued, and restored only on some paths.
- **Fix.** No references are dropped or restored. The proof for one transaction disregards those of its own task, of tasks that the application had cancelled, and of tasks that read it and then ended normally.
- **Test.** Nine further cases of `test_end_of_asyncio_run_releases_no_transaction`, which failed before.
- **Cost.** During a shutdown, a `run` that was reading needs the proof. Time was not measured.

## If the function suppresses its cancellation

Found by the model that wrote the fix above (model-labelled).

- **Symptom.** A function or block caught the shutdown's `CancelledError` and returned. It committed without its forgotten task. An explicit `commit()` did the same.
- **Cause.** The library saw a shutdown only when that cancelled one of its own waits.
- **Fix.** The shutdown first calls `asyncio.all_tasks`, which asks each registered task for its loop. `_shutdown_observer.py` registers one object, by asyncio's documented `_register_task`,
  that names no loop and so is never listed. A real sentinel task would block programs that wait for `all_tasks()`. This replaces the earlier trigger.
  The references now also last until each task with an uncommitted transaction has ended. For an explicit commit, its usual check of holders runs at that moment.
- **Tests.** `test_function_that_suppresses_the_shutdown_hides_no_cancelled_task`, `test_commit_after_a_suppressed_shutdown_fails_if_it_cancelled_a_holder`. Ten cases failed before.
- **Cost.** Such a commit also fails if the program would have cancelled the holder itself afterwards. The caller gets the error. Time was not measured.
