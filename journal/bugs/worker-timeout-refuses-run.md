# A correct `run` failed while the `wait_for` of its idle worker was timing out

Found by a model acting as tester (model-labelled).

- **Symptom.** A worker polled with `wait_for(queue.get(), 0.1)`, and the function awaited its reply. 14 to 71 of 1,000 calls failed with `invalid_argument`.
- **Cause.** A worker was exempt only if its await chain ended in `Queue.get`. It does not while `wait_for` cancels its task, or before that task starts.
- **Failed attempt.** The chain always continues from `wait_for` to its task. An unstarted or cancelled task counts as a wait. None of 1,000 calls failed.
- **Test.** `test_result_is_the_same_in_each_iteration_of_a_timeout`.
- **Its cost.** In those few iterations of the loop, every older caller of `wait_for` is analyzed as a worker. A use of the transaction that only an
  exception other than `TimeoutError` reaches is then missed.
- **Open.** That committed half a transfer, so the exemption for `wait_for` was removed; see busy-worker-counted-as-idle.md.
  As in a08d667, such a worker fails every `run` whose transaction it keeps in a variable. The test's correct workers are expected failures.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). It refuses the run by design while an idle worker
still holds the transaction: the case `idle_worker` of `test_reachable_transaction_is_refused`.
