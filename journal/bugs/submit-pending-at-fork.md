# A future of `submit` never completed in a forked child

Found by a model acting as tester (model-labelled).

- **Symptom.** It stayed pending, and `session.close()` waited for its whole timeout.
- **Cause.** Only a thread of the parent completed futures.
- **Fix.** The child fails them with `ClosedError` at the fork, without calling the parent's callbacks.
- **Test.** `test_submitted_call_from_before_a_fork_fails_in_the_child`.
- **Cost.** None measured.
