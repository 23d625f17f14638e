# A call on the client's thread overtook an earlier call of another thread

Found in the code by a model acting as developer (model-labelled), and reproduced by the test below.

- **Symptom.** `commit(client_id, sequence)` on one thread, followed by `commit()` in a callback, used a generated ID. A
  coroutine changes threads in this way at its first `co_await`.
- **Cause.** A call on the client's thread started at once, while earlier ones were still posted.
- **Fix.** A commit, a step or cancellation of `run`, a request to the leader and the closing of a session start behind all
  posted calls. For reads and watches, see cpp-read-sees-later-write.md.
- **Test.** `ThreadTest.CallOnClientThreadDoesNotOvertakeEarlierCall`, `RunTest.AttemptThatEndsAfterAbandonRunIsNeverSent`.
- **Cost.** One more posted task for such a call while other threads use the client. Not measured.
