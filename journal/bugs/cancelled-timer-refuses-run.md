# A cancelled timer made the asyncio `run` refuse a correct function

Found by a model acting as tester (model-labelled).

**Symptom.** A function kept its transaction in a context variable, and bounded a read with `asyncio.timeout`. 10 to 19 of 20
calls failed with `invalid_argument` if the process had an earlier timer.

**Cause.** The cancelled timer stayed in the event loop with its copy of the context, and the search followed that context to
the transaction.

**Fix.** The traversal follows no context, because every task and timer inherits one. A cancelled timer has no other
reference.

**Test.** `tests/python/test_pending_work.py`: `test_timers_whose_context_holds_the_transaction_do_not_fail_the_run`.

**Cost.** None.
