# A repeated read-only `commit` of a cached session skipped its validation

Found by a model acting as tester (model-labelled).

- **Symptom.** The first call timed out, and the second queued behind a `run` that overwrote the key. It returned a version at
  which its read did not hold.
- **Cause.** The first commit's late success freed the read ranges, and the second was submitted without them.
- **Fix.** A queued commit whose transaction has been decided meanwhile returns that result.
- **Test.** `CachedSessionTest.RepeatedReadOnlyCommitYieldsVersionThatValidatedItsReads`.
- **Cost.** None.
