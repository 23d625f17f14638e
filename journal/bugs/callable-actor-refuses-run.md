# A correct `run` failed if its actor was the callback of an older future

Found by a model acting as tester (model-labelled).

- **Symptom.** An actor with `__call__` and `self.tx` was a done callback. 20 of 20 calls failed with `invalid_argument`; none with a08d667.
- **Cause.** Since 3abc069, the search of all contexts started at every callback, even an object that other code shares.
- **Fix.** It starts only at functions, methods and partials, as for timers.
- **Test.** `test_shared_actor_may_be_the_callback_of_an_older_future`.
- **Open again.** As in a08d667, `run` misses a callable object that is a future's callback with an explicit `context=`. The failed attempt
  is the search above. That case of `test_callable_object_of_a_future_fails_the_run` is expected to fail.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). It refuses the run by design while an actor still
holds the transaction: the cases `attribute` and `callable_object` of `test_reachable_transaction_is_refused`.
