# A later asyncio `run` overtook an earlier `commit`

Found by a model acting as tester (model-labelled).

**Symptom.** With `create_task(tx.commit())` and then `create_task(session.run(fn))`, the older value won in 20 of 20 rounds.
`session.close()` also overtook such a commit, which then failed.

**Cause.** `commit` yields to the event loop once, so that a task that was never awaited can fail the transaction. `run` did
not yield.

**Fix.** While a call of a session is in that iteration, each later `run` or `close` also yields once. The event loop resumes
them in order. Starting the commit at once was rejected, because it loses the detection.

**Test.** `tests/python/test_call_order.py`: every sequence of four calls, and `close`.

**Cost.** A `run` that starts in the same iteration as a `commit` starts one iteration later.
