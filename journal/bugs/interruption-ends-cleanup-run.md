# `get_interruption` abandoned a cleanup run

Found by a model acting as tester (model-labelled).

- **Symptom.** After the timeout of a `gather`, the call aborted the `run` with which a child saved its state in `finally`.
- **Cause.** It abandoned every run below the cancelled `gather`, whenever that run had started.
- **Fix.** A run belongs only to a cancellation that was requested while it was running.
- **Test.** `test_cleanup_run_is_not_abandoned` in `tests/python/test_interruption_cleanup.py`.
- **Variant.** It also abandoned an earlier run that the body of a `TaskGroup` awaited in `finally`. If a handler in the body can
  suspend or suppress the cancellation, the run now continues, and is reported as unknown until it ends:
  `test_run_that_a_cancelled_group_body_awaits_is_not_abandoned`.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run).
`test_run_that_no_cancellation_reaches_continues`.
