# Ctrl-C under `asyncio.run` left the runs of other tasks without a result

Found by a model acting as tester (model-labelled).

- **Symptom.** Rarely, the loop logged `InvalidStateError`, and unrelated runs outlasted their timeouts.
- **Cause.** The signal handler cancelled a future between `done` and `set_result`. The exception discarded the remaining completions.
- **Fix.** `set_result` is called without that check, and its `InvalidStateError` is ignored.
- **Test.** `test_cancellation_by_a_signal_handler_loses_no_other_completion` in `tests/python/test_interruption_nesting.py`.

**Present tests.** `test_cancellation_by_a_signal_handler_loses_no_other_completion` is now in `test_aio.py`.
