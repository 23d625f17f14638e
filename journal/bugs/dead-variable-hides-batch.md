# A dead variable of a queue worker hides its batch

Found by a model acting as tester (model-labelled).

- **Symptom.** A worker kept its last message in a variable, and the message's payload in a batch. The function did not await it, and half a transfer committed.
- **Cause.** The search omits the dead variable. The message's reference to the payload is then not counted, so the payload appears to be shared.
- **Fix.** For `wait_for(queue.get())`, this was a regression of 9ebaf19, whose exemption was removed; see busy-worker-counted-as-idle.md.
- **Test.** `test_batch_that_shares_its_item_with_a_dead_variable_fails_the_run`.
- **Open.** The cases without `wait_for`, whose code is that of a08d667, are expected to fail.
- **Failed attempt.** The search discounted the references of objects that only dead variables own, as it does for finished frames. All cases of
  the test passed. But a correct worker that applies each credit at once, and keeps it in a list for a total, failed 20 of 20 calls instead of none.
  `test_batch_of_applied_items_allows_the_commit` has such a worker.
- **No exact rule exists.** Both workers have the same references. A worker can pass its batch to a function that is chosen after `run` has
  returned, so the proof in late-work-half-transfer.md applies.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). No worker is exempt any more: the case `idle_worker`
of `test_reachable_transaction_is_refused`.
