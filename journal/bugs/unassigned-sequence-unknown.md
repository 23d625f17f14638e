# A sequence above 2^63 gave an unknown outcome that nothing could resolve

Found by a model acting as tester (model-labelled).

- **Symptom.** `commit` with a 64-bit order ID failed with `unknown_outcome`, and `get_outcome` with `invalid_argument`.
- **Cause.** The leader's refusal counted as a forwarded copy.
- **Fix.** That refusal is final, because no copy can commit under a sequence that no session has assigned.
- **Test.** `CommitTest.UnassignedSessionSequenceIsInvalidArgument`.
- **Cost.** None.
