# An asyncio `commit` that never started lost its identity

Found by a model acting as tester (model-labelled).

- **Symptom.** After `wait_for(tx.commit(client_id, 1), 0)`, `tx.commit()` used a generated ID, so a redelivered payment
  applied twice.
- **Cause.** Only the body of the coroutine saw the arguments.
- **Fix.** The call records them. A later `commit` first starts that commit, and then repeats it. The position in a session
  is still that of the start of the coroutine, as documented.
- **Test.** `test_commit_that_is_cancelled_before_its_start_keeps_its_identity`.
- **Cost.** None measured.
