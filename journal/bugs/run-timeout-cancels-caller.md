# The timeout of an asyncio `run` cancelled the caller's task

Found by a model acting as tester (model-labelled).

- **Symptom.** If the function had handled the failure of a `TaskGroup` child, `run` raised `CancelledError` at its timeout.
- **Cause.** Python 3.11 omits `uncancel` if a child fails during `__aexit__`. `run` took that count for a cancellation by the application.
- **Fix.** The hook of `TaskGroup` counts those requests, and `run` subtracts them.
- **Test.** `test_timeout_after_a_failed_group_does_not_cancel_the_caller` in `tests/python/test_interruption_nesting.py`.

**Present tests.** `test_timeout_after_a_failed_group_does_not_cancel_the_caller` is now in `test_aio.py`.
