# The exemption for a worker in `Queue.get` is inexact

Found by a model acting as tester (model-labelled).

- **Symptom.** A worker that used its previous transaction in `except TimeoutError` was not detected, so half a transfer committed if the
  function did not wait for it. A correct worker that idled in `wait_for(queue.get())` or an asynchronous generator failed the `run`.
- **Cause.** The analysis of live variables followed no exception from an `await`, and a worker was recognized only through coroutines.
- **Failed attempt.** Following every exception detected the first worker. It also refused two correct ones, which await `queue.get()` inside
  `async with` of a timeout or a lock, because `__aexit__` may suppress the exception.
- **Second failed attempt** (9ebaf19, 1421cf2, 8b800ee). The analysis read the open context managers from the suspended frames, followed only
  their `TimeoutError` to the matching clause, and recognized a worker through `wait_for` and generators. That fixed both symptoms, but committed
  other half transfers, refused other correct programs, and tripled the time of a check. It was removed; see busy-worker-counted-as-idle.md.
  The part for `asyncio.timeout` was not kept either: it refused correct workers with a computed `except` clause, or that only log their last item.
- **Open.** Both symptoms. The first needs `asyncio.timeout`; with `wait_for`, the `run` fails.
  `test_worker_that_uses_its_item_after_a_timeout_fails_the_run`, `test_idle_worker_in_wait_for_does_not_fail_the_run`
  and the marked cases of `tests/python/test_idle_workers.py` are expected to fail.

**Open.** A worker that uses its last item only when it is cancelled, as in `finally`, is not detected. `serve_with_finally` is correct and has
the same references, and a handler that passes the item to a function. The program can choose that function after `run` has returned, so the
proof in late-work-half-transfer.md applies. `test_late_work_in_the_cancellation_handler_of_a_worker_fails_the_run` is expected to fail.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). No worker is exempt any more: the case `idle_worker`
of `test_reachable_transaction_is_refused`.
