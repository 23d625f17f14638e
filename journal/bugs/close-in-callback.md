# `close` in a C++ callback aborted the process

Found by a model acting as tester (model-labelled).

- **Symptom.** One commit callback committed again, and the next closed the database: `check failed: timer_`.
- **Cause.** The close ran inside `start_commit`, which then scheduled a task on the closed queue.
- **Fix.** On the client's thread, `close` refuses further calls at once, and ends the operations in a task of its own.
  `start_commit` also runs no callback before its entry is queued.
- **Test.** `CloseTest.CallbackOfQueuedCommitMayCloseDatabase`, `ThreadTest.CloseInCallbackRefusesCallsAndRunsNoOtherCallback`.
- **Cost.** None.
