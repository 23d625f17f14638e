# `get_interruption` reported a cleanup run

Found by a model acting as tester (model-labelled).

- **Symptom.** A cancelled child of `gather` or `TaskGroup` released a lock with a `run` in `finally`. The result was
  "committed" although the child's payment had never run.
- **Cause.** A cancelled ancestor kept the record of every run, also of one that started later and returned.
- **Fix.** The exception stands only for the runs that were running when the children were cancelled.
- **Test.** `test_cleanup_run_is_not_reported` in `tests/python/test_interruption_cleanup.py`.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run). `get_interruption`
answers "unknown" in this case: `test_exception_that_ended_several_runs_is_unknown`.
