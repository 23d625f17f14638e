# In a large heap, the asyncio `run` missed work that a collection had promoted

Found by a model acting as developer (model-labelled), as a cost of search-scales-with-data.md.

- **Symptom.** A function stored an unawaited coroutine in one of 500,000 players, and then allocated 20,000 lists. All 50 calls committed half a transfer.
- **Cause.** The search omitted the collector's oldest generation, to which a collection during the function had moved the coroutine.
- **Fix.** CPython appends promoted objects to that generation's list. Each function or block allocates an anchor object, and the search follows
  the list from there. After a full collection, which reorders the list, it visits the whole generation. None of the 50 calls committed.
- **Tests.** `test_distant_stored_coroutine_in_a_large_heap_fails_the_run`, `test_promoted_work_in_a_large_heap_fails_the_run`.
- **Cost.** 1.4 µs for each function or block. A correct `run` with a reference cycle took 9.1 ms in that heap, and 9.8 ms before (medians of
  21 calls). `heap_position.cpp` depends on CPython's `PyGC_Head`, and compiles only for Python 3.11.

**Open.** The search misses a distant future or stored coroutine that is older than the function, and that the function gives the transaction.
It also still follows at most 65,536 references of a coroutine. A correct function that stores its transaction in one of the players leaves the
same reference count and the same nearby objects. CPython records no referrers, so only a visit of all older objects distinguishes the two, and
each such correct call would pay for it. `test_callback_of_a_distant_older_future_in_a_large_heap_fails_the_run` is expected to fail.

**Failed attempt.** A search that always lists the oldest generation passed that test. Beside 2 million players, a correct `run` with a reference
cycle then took 260 instead of 13 ms (medians of 5), which is search-scales-with-data.md again.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). `test_promoted_work_in_a_large_heap_fails_the_run`.
