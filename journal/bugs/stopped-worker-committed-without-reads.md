# A Node.js worker that was being terminated could commit a value from a read that never happened

Found by a model acting as tester (model-labelled).

- **Symptom.** During `worker.terminate()`, `get` yielded `undefined` for a present key, and the worker's commit overwrote a counter of 1,000 with 1. That happened once in 570 terminations.
  With the terminating thread delayed by 30 ms, 21 of 30 workers did so, and in 23 of 30 a `run` succeeded without a commit.
- **Cause.** Node.js first marks the worker as stopping, and only then interrupts its JavaScript. In between, some calls of Node-API fail, and no exception can be thrown, so the addon's function returned `undefined`.
  That value also means an absent key and a finished run. `set` and `commit` needed no such call, and still worked.
- **Fix.** Each function of the addon starts with a call that fails in that state, which is final, so no commit follows a failed call. A success returns `null` instead of `undefined`, and the package throws for `undefined`.
  Streams and tuples bypass that wrapper, but none of their results can be `undefined` otherwise.
- **Test.** `test_call_fails_if_the_addon_cannot_throw` covers the package's part. The addon's part needs a debugger for the delay, so only the tester's script has run it.
- **Cost.** Each call has one more call of Node-API and one of JavaScript; time was not measured. In a stopping worker, a call can throw a plain `Error` although it has committed.
