# A commit succeeded after its identity had been refused

Found by a model acting as tester (model-labelled).

- **Symptom.** In a session, `commit` with another client ID failed with `invalid_argument`, but a later `commit()` applied the
  writes under the session's next sequence.
- **Cause.** This invalid argument was not recorded like the others.
- **Fix.** It fails every later commit of the transaction.
- **Test.** `CommitTest.RefusedIdentityFailsLaterCommit`.
- **Cost.** None.
