# Open: the exemption for a worker in `Queue.get` is inexact

Found by a model acting as tester (model-labelled).

- **Symptom.** A worker that uses its previous transaction in `except TimeoutError` is not detected, so half a transfer commits if the
  function does not wait for it. A correct worker that idles in `wait_for(queue.get())` or an asynchronous generator fails the `run`.
- **Cause.** The analysis of live variables follows no exception from an `await`, and a worker is recognized only through coroutines.
- **Attempt.** Following those exceptions detected the first worker. It also refused two correct ones, which await `queue.get()` inside
  `async with` of a timeout or a lock, because `__aexit__` may suppress the exception. The second symptom had no attempt.
- **Tests.** `test_worker_that_uses_its_item_after_a_timeout_fails_the_run` and `test_idle_worker_in_wait_for_does_not_fail_the_run` in
  `tests/python/test_distant_work.py` are expected to fail.
