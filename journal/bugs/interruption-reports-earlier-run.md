# A timeout reported the run of an earlier cancellation

Found by a model acting as tester (model-labelled).

- **Symptom.** A refund timed out inside `except CancelledError`, and `get_interruption` reported the payment's commit.
- **Cause.** It followed `__context__` to a cancellation that the application had handled.
- **Fix.** It follows `__context__` only if the exception has left that handler.
- **Test.** `test_timeout_in_a_handler_does_not_report_the_earlier_run` in `tests/python/test_interruption_cleanup.py`.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run). `get_interruption`
answers "unknown" in this case: `test_exception_that_ended_several_runs_is_unknown`.
