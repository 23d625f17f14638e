# The exemption for a worker in `Queue.get` was inexact

Found by a model acting as tester (model-labelled).

- **Symptom.** A worker that used its previous transaction in `except TimeoutError` was not detected, so half a transfer committed if the
  function did not wait for it. A correct worker that idled in `wait_for(queue.get())` or an asynchronous generator failed the `run`.
- **Cause.** The analysis of live variables followed no exception from an `await`, and a worker was recognized only through coroutines.
- **Failed attempt.** Following every exception detected the first worker. It also refused two correct ones, which await `queue.get()` inside
  `async with` of a timeout or a lock, because `__aexit__` may suppress the exception.
- **Fix.** The analysis reads the open context managers from the suspended frames, and so knows whether a timeout is set and whether `suppress`
  ends it. It follows only that `TimeoutError`, to the clause that names it or a base class. A worker is recognized through `wait_for` and generators.
- **Tests.** `tests/python/test_idle_workers.py`; `test_worker_that_uses_its_item_after_a_timeout_fails_the_run` and
  `test_idle_worker_in_wait_for_does_not_fail_the_run`.
- **Cost.** A worker that only logs its last item after its timeout fails the `run`.
- **Open.** A context manager other than `suppress` that suppresses the `TimeoutError` is missed; see the failed attempt.
  `test_late_work_after_a_custom_suppression_of_a_timeout_fails_the_run` is expected to fail.

**Open.** A worker that uses its last item only when it is cancelled, as in `finally`, is not detected. `serve_with_finally` is correct and has
the same references, and a handler that passes the item to a function. The program can choose that function after `run` has returned, so the
proof in bug-late-work-half-transfer.md applies. `test_late_work_in_the_cancellation_handler_of_a_worker_fails_the_run` is expected to fail.
