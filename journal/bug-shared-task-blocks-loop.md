# A `run` blocked the event loop if many tasks awaited its caller

Found by a model acting as tester (model-labelled).

- **Symptom.** With 20,000 waiting tasks, one `run` in `wait_for` took 3 s of CPU time, and 20 plain runs took 1.5 s.
- **Cause.** Each run registered with every waiting task, and reordering the done callbacks was quadratic.
- **Fix.** A run registers with its 64 nearest ancestors, and the callbacks are removed in one pass. The two cases took
  7 and 25 ms (one measurement).
- **Test.** `test_registration_is_bounded_for_a_task_with_many_waiters` in `tests/python/test_interruption_cleanup.py`.
- **Cost.** A `gather` or `TaskGroup` beyond that limit can omit the run:
  `test_run_is_reported_through_a_gather_beyond_the_ancestor_limit` is expected to fail. asyncio still copies the list of
  callbacks for each run.
