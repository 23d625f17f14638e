# `get_interruption` omitted a run if two tasks handled the same exception

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Two tasks awaited one failed future, and called `run` in its handler. After a second cancellation, the
  result for the first task was `None`, although its commit was stored.
- **Cause:** The cancellations under way in a handler were stored in one list on the handled exception, so each task
  overwrote that of the other.
- **Fix:** The exception has one list for each frame that handles it.
- **Test:** `test_tasks_that_handle_one_exception_report_their_own_runs`.
- **Cost:** While a shared exception is alive, it retains the frames and cancellations of all such tasks, not only those
  of the last.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run). `get_interruption`
answers "unknown" in this case: `test_exception_that_ended_several_runs_is_unknown`.
