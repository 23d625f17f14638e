# A block with a finished `wait_for` visited all tasks

Found by a model acting as developer (model-labelled).

- **Symptom.** Beside 50,000 tasks, a correct `async with` block with a `wait_for` and a second reference to its transaction took 86 ms of the
  loop's CPU time. With the Python files of a08d667 it took 85 ms.
- **Cause.** A cancelled timer stays in the loop's heap behind an earlier one, and its context keeps the block's marker alive.
- **Fix.** If cancelled timers own every reference to the markers, no work has them, and the check ends. The block took 0.3 ms (medians of 5).
- **Tests.** `test_block_with_a_finished_wait_for_lists_no_tasks`, `test_work_beside_a_finished_wait_for_fails_the_block`.
- **Cost.** One more pass over the loop's timers. The block that makes a loop's first call still visits all tasks, once.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_check_of_a_correct_function_visits_no_older_task`, and the case `wait_for` of `test_reachable_transaction_is_refused`.
