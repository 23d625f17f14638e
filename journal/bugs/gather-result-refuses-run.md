# The result of a finished child of `gather` failed a correct `run`

Found by a model acting as tester (model-labelled).

- **Symptom.** One child of `gather` returned an object with the transaction, one raised, and a third continued without the transaction.
  The function handled the exception, and `run` failed with `invalid_argument`.
- **Cause.** Since 3abc069, the search from callbacks followed futures. The callback of `gather` refers to all children, and so to their results.
- **Fix.** The search from callbacks follows no future, as before that commit.
- **Test.** `test_correct_function_commits`, with `catch_first_error_of_gather`. The bug [returned once](inert-references-refuse-run.md).
