# Mistakes that the manual lists as detected committed half a transfer

Found by a model acting as tester (model-labelled).

**Symptom.** In Python: an older worker task held the transaction; a coroutine with a blocking transaction was never awaited;
the function returned a generator inside a dict; the `TypeError` of an extra argument of an asyncio read was caught. In
Node.js, the function returned an array of generators.

**Cause.** The search skipped older generations of the garbage collector. Only `tillerkv.aio` installed the hook for
unawaited coroutines, for its own class. Results were inspected only at the top level. Python binds the arguments of a
coroutine before its body runs.

**Fix.** The check starts from all tasks of the event loop. The hook serves both interfaces. Python inspects every object
that the result holds, and refuses an iterator only if it can reach the transaction. Node.js inspects the elements of an
array or a plain object. A wrapper records errors of argument binding.

**Test.** `tests/python/test_mistakes.py`; `test_older_worker_must_finish_before_the_function_returns` in
`tests/python/test_pending_work.py`; "run rejects a generator function" in `tests/nodejs/runtime_test.mjs`.

**Cost.** Node.js cannot see whether a generator holds the transaction, so it also refuses one that does not. See also
heap-search.md.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). `test_reachable_transaction_is_refused`,
`test_missing_await_fails_the_transaction`, `test_run_rejects_a_lazy_function`, and `tests/nodejs/test_late_work.py`.
