# A cancelled task disabled the check of an `async with` block

Found by a model acting as tester (model-labelled).

- **Symptom.** A block that omitted an `await` and cancelled an unrelated task stored half a transfer.
- **Cause.** The check omitted all tasks if any was being cancelled.
- **Fix.** It omits only a cancelled task and the tasks that it waits for.
- **Test.** `test_cancellation_exempts_only_the_tasks_that_it_reaches`.
- **Cost.** None measured.
