# A C# function that returned an iterator or a nested task committed half a transfer

Found by a model acting as tester (model-labelled).

- **Symptom.** The function removed a sword, and returned the `yield return` iterator that would give it away. The run succeeded, and the sword was gone.
  `Task.Factory.StartNew(async ...)`, returned as a `Task`, did the same.
- **Cause.** Only the static type of the result was checked, and only for awaitable types.
- **Fix.** `DeferredWork` checks the result itself. It refuses a task, an iterator, and any nested iterator or LINQ query whose fields lead to the transaction.
  A query over rows that were already read stays valid. Node.js had the same gap for nested containers, maps, sets and iterator helpers.
- **Test.** The scenario `ReturnDeferredWork`, and "run rejects a generator function" in `runtime_test.mjs`.
- **Cost.** Reflection over at most 4,096 objects, only if the result's type has a field of an interface, an abstract class or `object`.
