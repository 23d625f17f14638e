# Cancelling asyncio's `consume` between two attempts of a run counted as a failure

Found by a model acting as tester (model-labelled).

- **Symptom.** With `max_attempts=1` and 574 cancellations, 112 of 2,526 messages became dead letters, although no handler failed.
- **Cause.** `consume` released a claim as unused only if the cancellation arrived inside the run's function. After a conflict, or
  in a cached session, the run also waits outside it. It then ended as `cancelled`, which counts, like a handler that calls `sys.exit`.
- **Fix.** `consume` receives the cancellation first, and releases the claims of its unfinished runs before they end.
- **Test.** `test_cancellation_between_two_attempts_of_a_run_uses_no_attempt`. It cancels twice, because a first claim has since become provisional, which hid the bug from one cancellation.
- **Cost.** None was measured. The added work runs only when `consume` is cancelled.
