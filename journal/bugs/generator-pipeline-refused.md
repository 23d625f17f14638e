# The asyncio `run` refused a function that left chained generators

Found by a model acting as tester (model-labelled).

- **Symptom.** A `break` out of three chained asynchronous generators failed with `invalid_argument`.
- **Cause.** Each level takes two iterations of the event loop to finalize, and the check waited four.
- **Fix.** The check also waits while a finalizer, a cancelled task or a callback of the function is ready, for up to 256
  iterations.
- **Test.** `test_abandoned_generator_pipeline_commits`.
- **Cost.** Those iterations, only while a reference to the transaction is unaccounted for.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). The case `abandon_generator_pipeline` of
`test_correct_function_commits`.
