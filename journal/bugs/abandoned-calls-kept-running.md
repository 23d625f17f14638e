# Abandoned calls kept running, and a stray cancellation ended `consume`

Found by a model acting as tester (model-labelled). 0.3.0 has the first and the fourth case; the others were not run there. No cost was measured.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A cancelled `open_lease` ended the lease that its engine opened next | It answered each conflict with a newer version | It has a stop token, as `delete_client` does. Python and a freed C future set it | `StoppedOpeningOfLeaseIsNotRepeatedAfterConflict` |
| The lease of a Node.js worker that died in `consume` stayed live | The pending claim owned the consumer, and so the database | The end of the consumer's last handle stops its claims | `DestructionOfLastCopyEndsPendingClaim` |
| A cancelled `Consume` of Go or C# waited for the end of an outage | Only the cancellation of a claim stopped the consumer, and so the retries of a release | That of a release does too. The wait is then at most 30 s | The scenario `CancelConsumerDuringOutage` |
| asyncio's `consume` ended silently if a handler awaited a cancelled future | Its `CancelledError` passed for the consumer's | It is the handler's failure unless its task was cancelled | `test_handler_that_awaits_a_cancelled_future_fails_only_its_message` |
| A blocking `lease.close()` in a signal handler waited for the `run` on its own thread | Only the close of a session or a database abandoned such a run | That of a lease does too, for its own sessions | `test_close_of_a_lease_abandons_only_its_own_run_on_the_same_thread` |
| A `run` committed after `task.cancel()` and an immediate `sys.exit()` | The cancellation arrived during the end of `asyncio.run`, and was deferred as part of it | The awaited future records when it was cancelled | `test_end_of_asyncio_run_finishes_or_reports_each_commit` |
