# Regressions of the timeout analysis for queue workers

Found by a model acting as tester (model-labelled). a08d667 has none of them.

| Symptom | Cause | Test |
| --- | --- | --- |
| Half a transfer committed if the function did not await a busy worker that had just called `wait_for` | 8b800ee took every unstarted or cancelled task of `wait_for` for `Queue.get` | `test_busy_worker_in_wait_for_fails_the_run` |
| The same, if a custom context manager suppressed the timeout of `wait_for(queue.get())` | 9ebaf19 exempted that worker, and recognized only `contextlib.suppress` | `test_late_work_after_a_custom_suppression_of_a_timeout_fails_the_run` |
| The same, if a helper converted the timeout to another exception | 9ebaf19 assumed that each `raise` repeats the `TimeoutError` | `test_late_work_after_a_converted_timeout_fails_the_run` |
| Every correct `run` failed if its worker had a clause such as `except (TimeoutError, *ERRORS)` | 1421cf2 followed an unresolved clause into all later ones | `test_idle_worker_with_a_computed_except_clause_allows_the_commit` |
| Beside 50,000 actors in `wait_for(mailbox.get())`, a check took 3.9 s instead of 1.3 s | The clauses of each actor were resolved in each check | Only the tester's script |

**Fix.** The analysis was removed, because each correction had caused another regression. The exemption is again that of a08d667.

**Cost.** queue-worker-exemption.md and worker-timeout-refuses-run.md are open again.

**Open.** If a worker still refers to the transaction, the check lists the live variables of every worker in `Queue.get`, about 1 s for 50,000.
The removal does not change that. `test_check_omits_unrelated_workers` is expected to fail.

**Failed attempt.** One traversal for each coroutine selected those that hold the transaction. Only these were analyzed, and all others only if
a holder remained. The `run` still took 687 instead of 844 ms (medians of 5, on a busy machine), because each search still visits every worker.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). No worker is exempt any more: the case `idle_worker`
of `test_reachable_transaction_is_refused`.
