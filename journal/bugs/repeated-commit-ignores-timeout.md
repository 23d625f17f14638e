# A repeated `commit` ignored its own timeout

Found by a model acting as tester (model-labelled).

- **Symptom.** After a cancelled `commit(timeout=10)`, `commit(timeout=0.5)` blocked for 9.5 s.
- **Cause.** The second call joined the first, and dropped its deadline.
- **Fix.** At its deadline it reports `unknown_outcome`, and the outcome then stays stored. If the commit still waits for its
  reads or for earlier calls of its session, and has no ID to report, the call fails with `timeout` and the commit is never sent.
- **Test.** `CommitTest.RepeatedCommit*`.
- **Cost.** In that last case the first call also fails with `timeout`, although its own has not expired.
