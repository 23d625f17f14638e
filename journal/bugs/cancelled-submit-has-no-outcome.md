# The record of a cancelled `submit` had no outcome

Found by a model acting as tester (model-labelled).

- **Symptom.** Directly after `future.cancel()`, both `is_committed` and `commit_id` were `None`.
- **Cause.** `abandon_run` only posts a task to the client's thread.
- **Fix.** Whatever reports the cancellation (`cancel`, `result`, a callback or `wait`) first waits for the run's end, which needs no server.
- **Test.** `test_record_of_a_cancelled_submit_has_its_outcome`.
- **Cost.** Reporting a cancellation waits for the end of the run. Not measured.
