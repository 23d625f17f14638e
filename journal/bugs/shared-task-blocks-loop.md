# A `run` blocked the event loop if many tasks awaited its caller

Found by a model acting as tester (model-labelled).

- **Symptom.** With 20,000 waiting tasks, one `run` in `wait_for` took 3 s of CPU time, and 20 plain runs took 1.5 s.
- **Cause.** Each run registered with every waiting task, and reordering the done callbacks was quadratic.
- **Fix.** A run registers only with its own task (interruption-omits-run.md), and the callbacks are removed in one pass. The
  two cases took 1 and 3 ms (one measurement).
- **Test.** `test_registration_is_bounded_for_a_task_with_many_waiters` in `tests/python/test_interruption_cleanup.py`.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run). The client no longer
patches asyncio or follows its tasks: `test_client_does_not_change_asyncio`.
