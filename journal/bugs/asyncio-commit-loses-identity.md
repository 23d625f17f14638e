# A second asyncio `commit()` dropped the identity of the first

Found by a model acting as tester (model-labelled).

**Symptom.** `gather(tx.commit(client_id, 1), tx.commit())` committed under a generated ID, so a repeated payment applied
twice.

**Cause.** Only the first call yielded to the event loop, so the second one started the commit.

**Fix.** Every call of `commit` yields once, so the calls start in their order.

**Test.** `tests/python/test_call_order.py`: `test_second_commit_keeps_the_identity_of_the_first`.

**Cost.** None.
