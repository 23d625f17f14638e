# `get_interruption` omitted runs behind some wrappers

Found by models acting as tester and developer (model-labelled).

- **Symptom.** It returned `None`, or only a sibling's outcome, for a run that started before a `wait_for` awaited it, that had over
  64 waiters, or whose cancellation a second one replaced in a `finally` clause.
- **Cause.** A run registered with the ancestors that it had at its start and at its cancellation. A `gather` can start and end
  between the two. `__context__` was never followed, because that had reported a payment for the timeout of its refund.
- **Fix.** The registration and its limit are gone. When `gather`, `wait_for` or `TaskGroup` cancels its children, a hook notes the
  runs below it, and its exception stands for those. An exception also stands for one whose handler it has left, which the
  tracebacks and the code's exception table show. Where they do not, the outcome is unknown.
- **Test.** `tests/python/test_interruption_nesting.py`: all 512 nestings of three of eight wrappers, with one or two
  cancellations.
- **Cost.** `tillerkv.aio.connect` wraps five functions of Python 3.11's asyncio for the whole process. In one measurement on a busy
  machine, an expired `wait_for` without a run took 45 instead of 37 µs of CPU time. The cost is quadratic in the depth of
  nesting: cancelling 200 nested `wait_for` calls took 67 instead of 2 ms.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run).
`test_record_has_the_pending_commit_behind_every_wrapper`, `test_pending_commit_can_be_resolved_through_nested_wrappers`.
