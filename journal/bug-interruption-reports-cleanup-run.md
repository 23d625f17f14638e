# `get_interruption` reported a cleanup run

Found by a model acting as tester (model-labelled).

- **Symptom.** A cancelled child of `gather` or `TaskGroup` released a lock with a `run` in `finally`. The result was
  "committed" although the child's payment had never run.
- **Cause.** A cancelled ancestor kept the record of every run, also of one that started later and returned.
- **Fix.** A run that returns leaves no record. A run notes the ancestors that are already cancelled at its start, and is not
  reported through them unless they are cancelled again.
- **Test.** `test_cleanup_run_is_not_reported` in `tests/python/test_interruption_cleanup.py`.
