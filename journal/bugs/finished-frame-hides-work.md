# After a handled exception, the asyncio `run` missed an unawaited closure

Found by a model acting as tester (model-labelled).

- **Symptom.** A function caught the exception of a task, debited, and left a closure or timer to credit. Only the debit was stored.
- **Cause.** The traceback kept the function's finished frame. Its reference to the closure's cell counted as that of other code.
- **Fix.** A finished frame accounts only for the objects that finished frames alone refer to, and makes no object shared.
- **Test.** `test_frame_of_a_handled_exception_hides_no_work` in `tests/python/test_distant_work.py`.
- **Cost.** A correct function of this kind can now need the full search. Not measured.
- **Limit.** The check knows the frames near the function and those in the collector's young generations. An older frame of a helper
  still counts as other code.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). `test_frame_of_a_handled_exception_hides_no_work`.
