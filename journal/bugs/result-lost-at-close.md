# A closed database hid the results of stored commits

Found by a model acting as tester (model-labelled), in the usual asyncio shutdown.

- **Symptom.** After `close`, a repeated `commit()` of a stored commit failed with `closed`, and so did `wait_for_run_end`.
  `get_interruption` turned that into "not committed".
- **Cause.** A call that could not reach the client's thread failed without looking at what had happened before.
- **Fix.** These two calls wait until the close has ended every operation, and then yield the stored result: the version, the
  rejection, or `unknown_outcome` with the ID. `closed` remains for a transaction of which nothing was sent.
- **Test.** `tests/unit/client/close_test.cpp`.
- **Cost.** Such a call waits for the close, which takes at most 1 s. A loop that repeats `commit()` after `unknown_outcome` must
  end when the program closes the database; the outcome is then resolved through another one.
