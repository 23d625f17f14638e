# An uncached `run` outlasted its timeout while its function waited

Found by a model acting as tester (model-labelled).

- **Symptom.** In asyncio and Node.js, a `run` whose function waited for a lock or an event reported its timeout only when the
  function returned, possibly never.
- **Cause.** Only the calls of cached sessions subscribed to the end of their run.
- **Fix.** Every `run` does. asyncio cancels the function, and Node.js rejects while it continues. That alone replaced a read's
  `unavailable` by `timeout`, so the C++ client lets the reads in progress expire first, and reports their error.
- **Test.** `test_uncached_run_*` in `tests/python/test_aio.py`, and "an uncached run ends at its timeout" in
  `tests/nodejs/runtime_test.mjs`.
- **Cost.** A function that takes over 10 ms costs one more operation of the client's thread. `close` now also ends such a `run`.
- **Unchanged.** The blocking Python and C++ `run` call the function on the caller's thread, so they cannot return before it. The
  future of the asynchronous C++ `run` could complete early, but its caller would then destroy the variables that the suspended
  function has captured by reference.
