# `get_interruption` reported stored commits as not committed

Found by a model acting as tester (model-labelled).

**Symptom.** A server cancelled its tasks and closed the database before they resumed. 32 to 50 of 50 calls reported
`is_committed=False`, and their rows were stored.

**Cause.** The binding asked for the end of the run only after the interruption. A closed client answered `closed`, and every
error other than an unknown outcome counted as not committed.

**Fix.** The C++ client keeps the result readable after `close`. The binding reports `closed` for an attempt with a commit
ID, and `sequence_reused`, as unknown with that ID, because neither proves a rejection.

**Test.** `tests/python/test_interruption.py`: `test_stored_commit_is_reported_after_close`,
`test_pending_commit_is_unknown_after_close`.

**Cost.** None.
