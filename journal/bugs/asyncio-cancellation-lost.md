# A cached asyncio `run` swallowed `task.cancel()`

Found by a model acting as tester (model-labelled).

**Symptom.** The call's timeout expired while its cancelled function ran an asynchronous `finally`. `run` raised a retryable
error, and the task continued.

**Cause.** The binding read `Task.cancelling()` when it cancelled the function itself, so the caller's earlier request
counted as the baseline.

**Fix.** It reads the baseline when the function starts.

**Test.** `tests/python/test_cached_calls.py`:
`test_cancellation_is_kept_if_the_call_ends_during_the_cleanup_of_its_function`.

**Cost.** None.
