# `get_interruption` missed a stored run

Found by a model acting as tester (model-labelled).

- **Symptom.** It returned `None` or "not committed" after Ctrl-C under `asyncio.run`, for a result of
  `gather(return_exceptions=True)`, after two cancellations, and when a `gather` ended with another child. A signal while a
  blocking `run` raised `UnknownOutcomeError` had the same effect.
- **Cause.** The run attached its outcome to the exceptions that existed when the cancellation reached it. asyncio creates
  others before and after that.
- **Fix.** A run registers with its ancestors at its start. `get_interruption` follows the exception to the futures and
  exceptions that it stands for, and only then determines the outcomes.
- **Test.** `tests/python/test_interruption.py`, from `test_pending_commit_can_be_resolved_through_nested_wrappers` on.
- **Cost.** With 200 runs in one `gather`, the event loop's CPU time per run rose from 57 to 78 µs (two runs each, on an
  oversubscribed machine).

interruption-omits-run.md describes what has since replaced the registration.
