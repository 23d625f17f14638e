# References that could never be used made Python refuse a correct function

Found by a model acting as tester (model-labelled).

- **Symptom.** `run` failed with `invalid_argument` after a cancelled timer whose context had the transaction, a stored `AttributeError`, a failed `gather`
  or a call in an AnyIO thread. It also failed if a pool's thread was descheduled for 0.3 s after its result.
- **Cause.** Only the frames of ended calls were exempt. The rewrite that introduced this rule had deleted the tests of the first and third case.
- **Fix.** `_inert_objects.py` lists every kind of holder that runs no more code. A pool's work item is exempt once its future is done, whatever its thread does.
- **Test.** `test_correct_function_commits`, `test_pool_thread_may_stall_after_its_result`.
- **Cost.** None known. Not measured.
