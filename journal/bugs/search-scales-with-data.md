# The search for pending work took time in proportion to unrelated data

Found by a model acting as tester (model-labelled).

- **Symptom.** With 500,000 unrelated players in a local or global variable, a correct `run` that left its transaction in a reference
  cycle took 147 or 66 ms of the event loop's CPU time.
- **Cause.** The search followed all that a coroutine owned, and listed the collector's oldest generation after each promotion.
- **Fix.** It follows 65,536 references for each coroutine, and omits the oldest generation above 500,000 allocated blocks. It still
  covers the loop's tasks and timers, and work near the function. The two cases took 17 and 14 ms (medians of 9 calls on a busy machine).
- **Tests.** `test_search_follows_a_bounded_number_of_references_of_a_coroutine` and `test_large_heap_is_not_listed_to_find_nearby_work`
  in `tests/python/test_distant_work.py`.
- **Cost.** Beyond those limits, a missing `await` could commit half a transfer again; see promoted-work-undetected.md.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_local_variables_of_a_block_cause_no_visit_of_the_heap` and `test_check_of_a_correct_function_visits_no_older_task` bound the cost of a correct call. No
test bounds that of a refusal, which visits the heap.
