# Importing `tillerkv.aio` changed asyncio for unrelated code

Found by a model acting as tester (model-labelled).

- **Symptom.** A cancelled `gather` raised a new exception instead of its child's, 400 nested ones raised `RecursionError`, an unhashable
  subclass of `TaskGroup` could create no task, and cancelling a chain of `wait_for` calls took quadratic time.
- **Cause.** The hooks of interruption-omits-run.md.
- **Fix.** The first `connect` installs the hooks. They replace an exception only if it reports a run, add no frame to the recursion of
  `gather`, and hash no group.
- **Tests.** `test_import_does_not_change_asyncio` and the next two in `tests/python/test_interruption_nesting.py`.
- **Later.** wait-for-chain-quadratic.md removes the quadratic time after `connect`.

**Present tests.** afb23838 replaced the tracing of cancellations by [a record](../client-call-ends.md#the-outcome-of-an-interrupted-run). The client no longer
patches asyncio or follows its tasks: `test_client_does_not_change_asyncio`.
