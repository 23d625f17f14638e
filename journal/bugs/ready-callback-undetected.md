# Half a transfer committed if the callback that held its transaction was ready

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** If a future completed just before the check for pending work, `run` stored the debit without the credit of
  the future's callback, instead of failing.
- **Cause:** A completed future moves its callbacks to the event loop's ready queue, from which the check read only timers.
- **Fix:** The check of `run` also examines the ready callbacks that have the function's context.
- **Test:** `test_future_callback_that_is_ready_in_any_iteration_causes_no_partial_commit[False]`.
- **Cost:** One more lookup in the index of the ready queue for each such check.
- **Open:** An `async with` block misses the callbacks of futures, and timers with an explicit `context=`. No fix was tried.
  The `[True]` case of that test and `test_timer_with_explicit_context_fails_its_block` are the expected failures.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_future_callback_that_is_ready_in_any_iteration_causes_no_partial_commit`, which now also passes for a block, and the case `timer_with_context` of
`test_reachable_transaction_is_refused`.
