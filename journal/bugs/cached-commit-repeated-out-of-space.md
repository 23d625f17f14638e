# A cached session's `commit` repeated `out_of_space` forever

Found by a model acting as tester (model-labelled).

- **Symptom.** After space was free again, each call of `commit` on the same transaction returned the old, retryable error.
- **Cause.** The pipeline recorded a refusal as a decision.
- **Fix.** Another call makes a new attempt. If the sequence had been reported as unknown, the result is `aborted`, because
  `get_outcome` of that sequence must stay true.
- **Test.** `CachedSessionTest.CommitThatFullDiskHasRefusedCanBeRepeated`.
- **Cost.** None.
