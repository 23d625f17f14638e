# The end of a session's `with` block hid an unknown outcome

Found by a model acting as tester (model-labelled).

- **Symptom.** A `run` in the block raised `UnknownOutcomeError`, and its commit landed. The handler around the block got `ClosedError`
  after `db.close()`, or `RequestTimeoutError` in a long outage, without the commit's ID.
- **Cause.** The error of the implicit `close` replaced the block's exception, in asyncio also a `CancelledError`.
- **Fix.** `close` raises there only if the block succeeded. If a cancellation replaces an `UnknownOutcomeError`, `get_interruption`
  reports its commit. `Database.close` and `Snapshot.close` cannot fail, and Node.js has no implicit `close`.
- **Test.** `tests/python/test_session_exit.py`.
- **Cost.** None.
