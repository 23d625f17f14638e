# Concurrent asyncio transactions blocked the event loop for a quadratic time

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** The tester measured a stall of 20 s for 8,000 `async with` blocks that each gathered two reads.
- **Cause:** The check for pending work scanned the whole ready queue for each transaction.
- **Fix:** The checks of one iteration share an index of the queue, and update it with the handles that have left or
  joined since.
- **Test:** `test_concurrent_transactions_inspect_a_linear_number_of_handles`;
  `test_ready_owners_equal_those_of_a_full_scan` compares the index with a scan.
- **Cost:** One more callback in each iteration that has a check.
