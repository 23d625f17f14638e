# An unawaited C++ coroutine wrote through a destroyed copy of the transaction

Found by a model acting as tester (model-labelled).

- **Symptom.** The function of `run` took its `Transaction` by value, and passed it by reference to a coroutine that it did not
  await. That `run` failed, but the coroutine's write was committed by the next `run`.
- **Cause.** The copy ended with the function's frame, and the next function's copy had the same address.
- **Fix.** A `Future` coroutine observes the lifetime of its `Transaction` argument. If that object has been destroyed, and the
  function has returned, the coroutine is not resumed: it and the attempt end with
  `invalid_argument`. Other coroutines, and those that may await a watch, continue, because they may no longer use the reference.
- **Tests.** `UnawaitedWorkTest.*DestroyedCopy*` and `NestedCoroutinesOfFunctionWithValueParameterCannotWriteToAnotherRun`.
- **Cost.** A handle grows by 24 bytes, and a copy that is passed to a coroutine costs one allocation. Not measured.

**Open.** A coroutine that resumes while the function is still running is not stopped (bug-cpp-stopped-coroutine.md).
A reference that a lambda captures, or that an object stores, is invisible to the library. A call through it is, to the
library, a call on the object that now has the address. The library also does not control a coroutine that awaits something other
than a `Future`. `CallbackWithReferenceToDestroyedCopyCannotWriteToAnotherTransaction` is expected to fail. Refusing functions with a
value parameter would break correct programs, and would leave local copies.
