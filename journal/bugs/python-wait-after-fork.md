# In a forked child, Python waited forever for an inherited operation

Found by a model acting as tester (model-labelled).

**Symptom.** `watch.wait()` on a watch from before the fork blocked past its timeout.

**Cause.** The thread that completes the operation exists only in the parent.

**Fix.** An operation that was pending at the fork raises `ClosedError` in the child.

**Test.** `tests/python/test_blocking.py`: `test_watch_from_before_a_fork_fails_in_the_child`.

**Cost.** None.
