# After a fork inside `submit`, the child's `session.close()` waited for its timeout

Found by a model acting as tester (model-labelled).

- **Symptom.** Up to 3 of 300 children blocked, if another thread of the parent kept calling `submit`.
- **Cause.** The session already listed a future that the fork handler did not know yet.
- **Fix.** `close` waits for futures only in the process that opened the session.
- **Test.** `test_fork_inside_submit_does_not_block_the_close_of_the_child` forks at each line of `submit`.
- **Cost.** None.
