# `open_session` reported a definite failure while it could still fence

Found in the code by a model acting as tester (model-labelled), and reproduced by the test below.

- **Symptom.** The error was retryable, or `closed`, although a forwarded copy could still fence the older session.
- **Cause.** The second request of an opening forgot the copies of the first. A server's error other than a refusal also counted
  as a decision.
- **Fix.** Once any copy may have been forwarded, every error is `unknown_outcome`, unless a reply blames the request itself.
- **Test.** `CommitTest.OpeningIsUnknown*`.
- **Cost.** More failed openings are `unknown_outcome`; the caller repeats either kind.
