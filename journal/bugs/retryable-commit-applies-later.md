# The description of `is_retryable` omitted a second `commit`

Found by a model acting as tester (model-labelled).

- **Symptom.** `commit` failed with a retryable `unavailable` or `timeout`. The caller ran the work again, and also called `commit` on the first
  transaction. Both took effect, although the manual said that the first never would. 7d41fee does the same.
- **Cause.** A refusal decides nothing, so another `commit` starts a new attempt. The manual did not say so.
- **Failed attempt.** Keeping a retryable error as the final result passed the tester's script. It failed
  `test_unsent_commit_is_retryable_unless_the_caller_owns_its_id`, which commits again after a refusal, and is in both releases.
  A loop that repeats `commit` while its error is retryable would also never end.
- **Change.** The behavior stays, so the tester's script still fails. The manual and the comments on `is_retryable` now describe it.
- **Test.** `OnlyAnotherCommitResendsRefusedWrites`, which also passes without this change.
