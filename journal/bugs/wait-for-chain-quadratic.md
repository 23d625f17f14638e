# Cancelling a chain of `wait_for` calls took quadratic time

Found by a model acting as tester (model-labelled).

- **Symptom.** After `tillerkv.aio.connect`, cancelling chains of 1,000 and 2,000 calls without any `run` took 2.6 and 7.6 s of CPU time.
- **Cause.** Each `wait_for` searched all tasks below it for runs.
- **Fix.** The calls of a chain share a record of it, and search only its innermost task. A cancellation in its middle discards the record.
  A call that has cancelled no run is skipped. The two chains took 0.03 and 0.07 s (one measurement on a busy machine).
- **Tests.** `*_takes_linear_time` and `test_run_that_starts_while_a_chain_is_being_cancelled_is_reported` in `test_interruption_nesting.py`.
- **Limit.** A `gather` or `TaskGroup` ends a chain, because any of its children can start a run. A task is still visited for each such level above it.
  `test_cancellation_of_nested_gathers_takes_linear_time` is expected to fail.
- **Failed attempt.** A call with no run below it was skipped until the next `run` started. That test passed, and 400 levels of `wait_for(gather())`
  took 18 instead of 772 ms. But a task can begin to await an older `run` while the cancellation descends. That `run` was cancelled, and
  `get_interruption` returned `None` instead of its outcome. Directly nested `gather` calls also stayed quadratic.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run). The client no longer
patches asyncio or follows its tasks: `test_client_does_not_change_asyncio`.
