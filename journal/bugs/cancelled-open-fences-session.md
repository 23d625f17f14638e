# A cancelled `open_session` fenced a session that was opened after it

Found by a model acting as tester (model-labelled).

- **Symptom.** `asyncio.wait_for` ended an `open_session` during an outage. Another server then opened that ID, and got
  `session_fenced` when the first one reconnected, although no caller held a newer session.
- **Cause.** The cancellation, like Ctrl-C, ended only the wait. The C++ client went on, and answered the leader's `conflict` by
  requesting the next generation.
- **Fix.** The Python client stops the requests, as the timeout does. A copy that was already sent is conditional, so it can fence
  only older sessions.
- **Test.** `tests/python/test_cancelled_open.py`.
- **Cost.** None.
