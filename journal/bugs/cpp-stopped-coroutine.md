# Stopping a C++ coroutine committed half a transfer, or blocked a correct function

Found by a model acting as tester (model-labelled).

- **Symptom.** Two regressions of the fix in cpp-dangling-copy.md. If the coroutine was stopped just after the function had
  returned, the function's writes committed. A correct function that awaited a `Promise` of a discarded coroutine never returned.
- **Cause.** A sealed transaction recorded no error for the stop. A stopped coroutine cannot set its `Promise`.
- **Fix.** A coroutine is stopped only after the function has returned, and the stop always fails the attempt.
- **Tests.** `UnawaitedWorkTest.CoroutineThatIsStoppedJustAfterFunctionReturnsFailsRun` and
  `FunctionMayAwaitDiscardedCoroutineThatNoLongerUsesDestroyedCopy`.
- **Open.** A discarded coroutine that uses its dangling reference while the function is running has undefined behavior again. Until it
  resumes, it makes the same calls as the correct one. `DiscardedCoroutineWithReferenceToDestroyedCopyFailsRunningFunction` is
  expected to fail.

**Present tests.** afb23838 replaced the check: `DiscardedCoroutineWithReferenceToDestroyedCopyLeavesRunningFunction`.
