# The search of `run` visits every object that is newer than its function

Found by a model acting as tester (model-labelled).

- **Symptom.** In a large heap, other code created 900,000 lists while ten functions with a reference cycle waited. Each `run` took 31 ms of CPU
  time. With the Python files of a08d667 it took 9 ms (medians, on a busy machine).
- **Cause.** The fix of promoted-work-undetected.md follows the collector's list from the start of the function.
- **Failed attempt.** Without that visit each `run` took 13 ms, but 18 mistakes of `tests/python/test_distant_work.py` committed. That is worse, so
  the visit stays. CPython does not record which task created an object, so the search cannot omit those of other code.
- **Open.** `test_search_omits_unrelated_new_objects` is expected to fail.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_local_variables_of_a_block_cause_no_visit_of_the_heap` and `test_check_of_a_correct_function_visits_no_older_task` bound the cost of a correct call. No
test bounds that of a refusal, which visits the heap.
