# The asyncio `run` missed pending work that was stored far from its function

Found by a model acting as developer (model-labelled).

- **Symptom.** Half a transfer committed if its other half was an unstarted coroutine deep in the application's data, or belonged to an
  older task that waited in `Queue.get`. The search of the heap had found both before its removal (heap-search.md).
- **Cause.** Its replacement followed a bounded number of references from the function, and exempted every task in `Queue.get`.
- **Fix.** The bounded trace now only proves, with the reference count, that no work holds the transaction. Otherwise C++ code lists
  every coroutine, future and timer of the process, and follows all that they own. It runs no bytecode while it refers to other
  objects, so no other thread sees those references. The list for the collector's oldest generation is kept until a collection changes
  that generation. A task in `Queue.get` is exempt only for the variables that its bytecode cannot read before assigning them.
- **Limits.** search-scales-with-data.md has since bounded the search.
- **Test.** `tests/python/test_distant_work.py`, and `test_coroutine_that_is_stored_in_a_class_attribute_writes_nothing`.
- **Cost.** The table has the event loop's CPU time for each `run`, in ms, before and after. Each figure is from one measurement of 128
  calls on a busy machine; they vary by up to a factor of 2. The distant object is in a list of 2,000.

| The function | No other work | 10,000 idle tasks | A million objects | A million objects that one task owns |
| --- | --- | --- | --- | --- |
| Sets `self.tx`, 32 calls at a time | 0.09; 0.10 | 0.11; 0.07 | 0.07; 0.09 | 0.11; 0.09 |
| Stores the transaction in a distant object, 32 at a time | 10; 13 | 9; 8 | 6; 10 | 7; 8 |
| The same, one at a time | 7; 11 | 25; 40 | 11; 14 | 11; 34 |

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). The cases `stored_coroutine`, `large_container` and
`deep_container` of `test_reachable_transaction_is_refused`.
