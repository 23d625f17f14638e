# `get_interruption` abandoned a cleanup run

Found by a model acting as tester (model-labelled).

- **Symptom.** After the timeout of a `gather`, the call aborted the `run` with which a child saved its state in `finally`.
- **Cause.** It abandoned every run below the cancelled `gather`, whenever that run had started.
- **Fix.** A run belongs only to a cancellation that was requested while it was running.
- **Test.** `test_cleanup_run_is_not_abandoned` in `tests/python/test_interruption_cleanup.py`.
- **Open.** An earlier run in a `TaskGroup` below the `gather` is still abandoned if the group's body delays the cancellation
  to await it. `test_run_that_a_cancelled_group_body_awaits_is_not_abandoned` is expected to fail.
