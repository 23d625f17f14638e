# An inherited C future blocked a forked child

Found by a model acting as tester (model-labelled).

- **Symptom.** `tillerkv_wait_for_result` on a watch from before the `fork` never returned.
- **Cause.** Only the C++ `Future` checked for a fork, and the thread that completes a C future exists only in the parent.
- **Fix.** A C future stores the fork count. In a child it fails with `closed`, takes no lock, and never discards the parent's result.
- **Test.** `check_inherited_future` in `tests/c/scenarios.c`.
- **Cost.** One integer per C future, and one comparison per call on it. Not measured.
