# `run` misses a future's callback with an explicit context (open)

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Only the debit of a transfer is stored. A regression of 5aebe20.
- **Cause:** The check keeps only the callbacks whose context has the run's marker.
- **Fix:** None was tried.
- **Test:** `test_callback_with_explicit_context_fails_its_run`, expected to fail.
- **Cost:** None yet.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). The cases `task_with_context`, `timer_with_context`
and `callable_object` of `test_reachable_transaction_is_refused`, which pass.
