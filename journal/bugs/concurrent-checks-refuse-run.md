# With event loops on several threads, correct runs were refused

Found by a model acting as tester (model-labelled).

- **Symptom.** With four threads, 4 of 1,440 correct calls failed with "an unfinished coroutine ... held the transaction".
- **Cause.** The check for pending work refers to the objects of all threads, which changed the reference counts that another check read.
- **Fix.** One lock serializes the checks of a process.
- **Test.** `test_checks_of_two_threads_do_not_overlap` in `tests/python/test_distant_work.py`.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_concurrent_checks_of_several_threads_refuse_no_correct_run`.
