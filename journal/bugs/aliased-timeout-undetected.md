# Half a transfer committed if a worker caught its timeout through an alias

Found by a model acting as tester (model-labelled).

- **Symptom.** The function of `run` passed its transaction to an older worker without waiting. The worker wrote in `except IDLE_ERRORS:`,
  or in a clause with an alias of `TimeoutError`, and `run` committed the earlier writes.
- **Cause.** Since 9ebaf19, the analysis of idle workers compared the identifiers of a clause with the names of `TimeoutError` and its bases.
- **Failed attempt.** 1421cf2 resolved variables and attributes in the suspended frame. It refused correct workers with an unresolved clause.
- **Fix.** The analysis was removed, so a worker in `wait_for` is not exempt; see busy-worker-counted-as-idle.md.
- **Test.** `test_except_clause_is_matched_by_value`. Its cases with a correct worker are expected to fail.
- **Cost.** queue-worker-exemption.md is open again.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). No worker is exempt any more: the case `idle_worker`
of `test_reachable_transaction_is_refused`.
