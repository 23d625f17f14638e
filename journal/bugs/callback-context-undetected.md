# Half a transfer committed if its callback had an explicit context

Found by a model acting as tester (model-labelled).

- **Symptom.** The asyncio `run` missed a future's callback with an explicit `context=`. An `async with` block missed such timers and tasks too,
  and every callback of a plain future. The new tests also showed that a callback with `context=None` made the check raise `AttributeError`,
  and that a block missed a timer whose function was also in a variable.
- **Cause.** The check selected callbacks by the marker in their context. A block made no check without a live marker, and listed no futures.
- **Fix.** For `run`, if the variables and the context do not account for every reference to the transaction, every timer and callback counts,
  in any context. A block counts the function of a timer that it started, even if a variable also refers to it.
- **Tests.** `tests/python/test_pending_callbacks.py`; `*_with_explicit_context_*` and `test_future_callback_that_is_ready_*` in `test_ready_queue.py`.
- **Cost.** The search of `run` took 46 instead of 30 ms beside 10,000 sleeping tasks.

**Failed attempt.** Commit 3abc069 gave blocks the search of `run`, and counted each task that had the transaction as an argument.
That refused correct blocks, and made others 200 times slower or more (block-searches-heap.md). It still missed a task with an explicit
context whose parameter was a cell variable, as in a comprehension. It was undone.

**Open.** A block misses the callbacks of plain futures, and work with an explicit context. Only a heap search lists plain futures, and
Python 3.11 records the origin of a task or callback only in its context. A reference count cannot tell such work from a harmless reference
cycle, so correct blocks would pay for the search. Those cases of the tests above are expected to fail.
`test_callback_from_before_the_block_may_hold_the_transaction` has a correct program that a rule for all contexts would refuse.

**Cost of the timer rule.** A block fails if its timer's named function refers to the transaction, and the timer is cancelled only after the
block. a08d667 missed that timer, and committed. The rule stays: the manual specifies the failure, and without it half a transfer commits.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). The cases `task_with_context`, `timer_with_context`
and `callable_object` of `test_reachable_transaction_is_refused`, which pass.
