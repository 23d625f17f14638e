# Concurrent asyncio transactions blocked the event loop for a quadratic time

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** The tester measured a stall of 20 s for 8,000 `async with` blocks that each gathered two reads.
- **Cause:** The check for pending work scanned the whole ready queue for each transaction.
- **Fix:** The checks of one iteration share an index of the queue, and update it with the handles that have left or
  joined since.
- **Test:** `test_concurrent_transactions_inspect_a_linear_number_of_handles`;
  `test_ready_owners_equal_those_of_a_full_scan` compares the index with a scan.
- **Cost:** One more callback in each iteration that has a check.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_local_variables_of_a_block_cause_no_visit_of_the_heap` and `test_check_of_a_correct_function_visits_no_older_task` bound the cost of a correct call. No
test bounds that of a refusal, which visits the heap.
