# `get_interruption` omitted a pending run after two cancellations

Found by a model acting as tester (model-labelled).

- **Symptom.** It returned `None` or "not committed" for a commit that was stored.
- **Cause.** When Python 3.11 throws into a coroutine that is handling an exception, it overwrites `__context__`, and drops the newest
  traceback entries, such as `TaskGroup.__aexit__`. Only the run's own task compensated for the first. A cancellation can also discard
  the result of a finished `gather` that holds a `TimeoutError`.
- **Fix.** Every task that receives an interruption records the exceptions that it is handling, after that step. This replaces the rule
  for the run's own task. A group links itself to its exception, and a discarded result stands for the children of its `gather`.
- **Tests.** `test_second_cancellation_through_a_handler_reports_the_run` and
  `test_cancellation_that_discards_the_timeout_in_a_result_reports_its_run` in `tests/python/test_interruption_nesting.py`.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run).
`test_record_has_the_pending_commit_behind_every_wrapper`, `test_pending_commit_can_be_resolved_through_nested_wrappers`.
