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

**Open.** A coroutine that resumes while the function is still running is not stopped (cpp-stopped-coroutine.md).
A reference that a lambda captures, or that an object stores, is invisible to the library. A call through it is, to the
library, a call on the object that now has the address. The library also does not control a coroutine that awaits something other
than a `Future`. `CallbackWithReferenceToDestroyedCopyCannotWriteToAnotherTransaction` is expected to fail. Refusing functions with a
value parameter would break correct programs, and would leave local copies.

## Why the open cases have no fix

```cpp
std::optional<Transaction> slot(first);
Transaction& reference = *slot;
first.get("bob").then([&](../const auto&) { reference.set("bob", "value"); });
slot.emplace(second);
```

1. C++ defines this program: a reference to an object that was replaced by one of the same type at the same address refers to the new
   one. It may be correct, such as a callback that writes to the current batch, so the write to `second` must succeed.
2. The mistaken program differs only in what its author meant, or in that the allocator reused the address. The library sees the same
   constructor, destructor and `set` calls, with the same addresses and arguments. A generation number would be read from the new object.
3. The caller chooses the address of its copy, so the library cannot prevent its reuse. It could keep the frames of its own coroutines,
   but no stack, container or member. If no transaction has the address, the call reads freed memory before any check can run.

A fix would have to make `Transaction` impossible to copy and move, which breaks programs that follow the released manuals.

**Present tests.** afb23838 made this undefined use the caller's fault. `CallbackWithReferenceToDestroyedCopyUsesTransactionAtThatAddress` records what happens.
