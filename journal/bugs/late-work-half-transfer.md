# Work that was not awaited, and first waited for something else, left half a transfer

Found by a model acting as tester (model-labelled).

**Symptom.** A function debited one account, and credited the other in work that ran 20 ms later. The debit committed, and
the late call raised `invalid_argument`. Seven cases in Python and Node.js showed it.

**Cause.** Such work has no read in progress at the commit, and the checks did not find that it held the transaction.

**Fix.** Four of the seven now fail the transaction: a task or timer that outlives an `async with` block, a callback of a
future, work that holds the transaction through a large or deep container, and a waiting `threading.Timer`. A context
variable marks the work that a function or block starts. The cases below stay open.

**Test.** `tests/python/test_pending_work.py`, `tests/python/test_mistakes.py` and `tests/nodejs/test_late_work.py`. The
tests named `test_late_work_*` are expected to fail.

**Cost.** A task that a block starts may no longer hold the transaction past the end of the block, even to read `commit_id`.

## Why the other cases have no fix

The open cases are a task that reaches the transaction through `self.tx` or a context variable, a task at an explicit `commit()`, a
running thread, and a Node.js function. Each has a program of this form, where only `get_transaction` and the kind of work differ:

```python
async def call_action():
    (await action)(get_transaction())

def debit_account(tx):
    tx.add(b"debit", -1)
    asyncio.create_task(call_action())

await db.run(debit_account)
action.set_result(add_credit if input() else log_commit_id)
```

1. With `log_commit_id` the program is correct: the released manuals allow background work, and `commit_id` after the commit. So `run`
   must succeed, and the debit must then be durable.
2. The input is read after `run` has returned. Until then both executions have the same code and the same state, so no inspection,
   analysis or delay can treat them differently.
3. So with `add_credit` the debit is also durable before the credit is requested. The process may crash between the two, so applying the
   credit in a second commit is not atomic either.

A complete fix therefore has to refuse a correct program. `tests/python/test_background_work.py` and
`test_unawaited_function_may_read_the_commit_id_after_the_commit` run the correct one for each case.

## Attempts at a partial fix

The proof leaves room for a rule that finds only some mistakes. The first four rows were prototyped, and measured once on a busy machine.

| Rule | Mistakes found | Why it was rejected |
| --- | --- | --- |
| asyncio: fail if a task of the function can reach the transaction by any path | `self.tx` and the context variable | It refused 3 of the 6 programs of `test_background_task_without_the_transaction_continues`. |
| asyncio: wait up to 3 s for such a task, and then fail | The same | The same three, whose tasks wait for the commit, stalled and failed. Committing after the wait would still delay each of them. |
| Node.js 20: fail if promise hooks show a pending promise of the function | An argument and a closure | It refused 4 of 5 correct functions, among them a `Promise.race`, and a background function without the transaction. With `AsyncLocalStorage`, every `await` of the process took 615 to 836 ns instead of 79 to 95. |
| Node.js 20: then look for a suspended holder in a heap snapshot | The same | It still flagged a function that reads `commitId`, and one whose sibling closure had used the transaction. It took 0.3 to 0.6 s on an empty heap, and 8 s with a million objects. |
| asyncio: fail if the task's code names the attribute and a write | Not tried | An actor's background task does so for its own later `run`, which sets `self.tx` again. |

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work). `test_reachable_transaction_is_refused`,
`test_missing_await_fails_the_transaction`, `test_run_rejects_a_lazy_function`, and `tests/nodejs/test_late_work.py`.
