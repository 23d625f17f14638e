# A commit that was reported as unknown landed under another ID

Found by a model acting as tester (model-labelled).

- **Symptom.** During an outage, a second `commit` timed out with `unknown_outcome` while the first was pending. The first then ended
  with a refusal, and a third committed. `get_outcome` of the reported ID said "not committed", although the writes were stored.
- **Cause.** The refusal proved that no copy could take effect, so the third call took a new ID. It ignored that the second call
  had already reported the first one.
- **Fix.** Once any call has reported an ID as unknown, the transaction stays unknown under that ID until a leader decides it.
- **Test.** `CommitTest.RepeatedCommitKeepsIdThatItReportedAsUnknownAfterRefusal`, with and without a session or a cache.
- **Cost.** The first call reports `unknown_outcome` instead of its refusal.
