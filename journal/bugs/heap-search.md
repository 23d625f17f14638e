# The search of the Python heap raised `SystemError` in other threads

Found by a model acting as tester (model-labelled).

**Symptom.** The function of an asyncio `run` kept a caught exception in a variable. Within 4 s, `tuple(generator)` failed in
an unrelated thread.

**Cause.** The list from `gc.get_objects` referred to tuples under construction, which CPython resizes only at reference
count 1.

**Fix.** No Python code enumerates the heap. `run` first accounts for the references to its transaction from the function, its
frame, its result and its context. If some remain, one traversal in C++ starts from the coroutines and timers
(distant-work-undetected.md), and serves all the calls of one iteration of the loop. The verdict no longer depends on the clock.

**Test.** `tests/python/test_pending_work.py`: `test_transaction_that_its_caller_keeps_causes_no_heap_search`,
`test_concurrent_runs_share_one_check_that_fails_only_the_mistakes`.

**Cost.** The table has the event loop's CPU time for each transaction, in µs, before and after the first form of the fix, which
started only from the loop's tasks and timers. Each figure is from
one run of 128 transactions with one read and one write, 32 at a time, on an oversubscribed machine.

| The function | No idle task | 1,000 idle tasks | 10,000 idle tasks |
| --- | --- | --- | --- |
| Keeps nothing | 52; 44 | 65; 69 | 46; 68 |
| Sets `self.tx` | 60; 64 | 64; 81 | 50; 72 |
| Keeps a caught exception | 91; 110 | 94; 122 | 80; 106 |
| Uses a context variable and a timeout | 84; 67 | 5,846; 146 | 1,057; 139 |
| Calls a helper that leaves the transaction in a reference cycle | 113; 327 | 104; 688 | 81; 3,134 |
| Has an `async with` block with a timeout, and a closure | 77; 85 | 78; 140 | 85; 633 |

The search had been cheap for reference cycles only because it skipped most calls, and with them their mistakes.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_local_variables_of_a_block_cause_no_visit_of_the_heap` and `test_check_of_a_correct_function_visits_no_older_task` bound the cost of a correct call. No
test bounds that of a refusal, which visits the heap.
