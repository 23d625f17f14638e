# A cached session neglected the commits of calls that had returned

Found in the code by a model acting as tester (model-labelled), and reproduced by the test below.

- **Symptom.** A reservation that was granted to a cancelled call stayed until it expired. After `session.close()`, another
  `commit()` repeated `unknown_outcome` without a resend.
- **Cause.** Only the call knew its reservation token, and only the stopped pipeline had the mutations.
- **Fix.** The pending commit keeps the token. A transaction from `begin` keeps its mutations, and resends them as in a session
  without a cache.
- **Test.** `CachedSessionTest.ReservationOfCancelledCallIsReleased` and `UnknownCommitIsResentAfterSessionHasClosed`.
- **Cost.** One copy of the mutations of such a transaction.
