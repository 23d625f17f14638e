# A commit from `begin` overtook a rejected call of its cached session

Found by a model acting as tester (model-labelled).

- **Symptom.** A `run` set a key and conflicted. A later `begin` transaction set the same key while one of its reads was in
  progress. Both succeeded, and the older value won.
- **Cause.** While that commit waited for its read, it was in no list that a rejection goes through. It was then submitted ahead
  of the calls that the rejection had put back.
- **Fix.** Only the oldest waiting call is submitted. Any other keeps its position.
- **Test.** `CachedSessionTest.CommitWithPendingReadStaysBehindRejectedCall`.
- **Cost.** None.
