# A cached read defeated the detection of a missing `await`

Found by a model acting as tester (model-labelled).

**Symptom.** A purchase did not await the helper that read the gold and refused it. In a cached session, 19 or 20 of 20
unpaid purchases committed, in Node.js and in asyncio.

**Cause.** The checks looked only for pending reads. A cached read completed before them, and so did the helper.

**Fix.** Node.js delivers every read in a later iteration of the event loop, with or without a cache. asyncio checks the
function's runnable tasks when it returns, and any call on the transaction after that invalidates it.

**Test.** `tests/nodejs/cached_session_test.mjs`: "a cached read that is not awaited fails the call".
`tests/python/test_pending_work.py`: `test_unawaited_task_whose_read_completes_at_once_fails_the_run`, and the case
`failing_task`.

**Cost.** One Node.js actor with 4 cached reads for each commit used 108 to 158 µs of CPU time for each commit in four runs,
against 114 and 130 µs in two runs before, on an oversubscribed machine.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_unawaited_task_whose_read_completes_at_once_fails_the_run`, `test_read_that_its_task_has_not_received_fails_the_run`.
