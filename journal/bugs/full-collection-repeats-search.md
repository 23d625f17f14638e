# Each `run` that was open during a full collection visited the whole heap

Found by a model acting as tester (model-labelled).

- **Symptom.** Beside 2 million players, 20 correct calls with a reference cycle took 278 ms of CPU time each, instead of 13 ms.
- **Cause.** Since 1f984b8, a search lists the oldest generation if a full collection has invalidated its position. Each collection of generation 1 discarded that list.
- **Fix.** The first such search lists all work and records a new position. Later ones reuse both, until the next full collection.
- **Test.** `test_runs_after_a_full_collection_share_one_visit_of_a_large_heap`.
- **Cost.** One visit remains for each full collection during such a call. The mean of the 20 calls is 24 to 27 ms. Without that visit,
  the half transfer of promoted-work-undetected.md would return.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_local_variables_of_a_block_cause_no_visit_of_the_heap` and `test_check_of_a_correct_function_visits_no_older_task` bound the cost of a correct call. No
test bounds that of a refusal, which visits the heap.
