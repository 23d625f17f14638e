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

At the commit, the library can commit, fail or wait. For each case below there is a correct program with the same observable
state at that time; the two differ only in code that has yet to run. Failing would refuse the correct program. Waiting would
block it, because its background work may wait for the commit or never end. After the commit, the debit is durable and others
may have read it.

| Mistake | Correct program with the same state |
| --- | --- |
| A task later uses `self.tx`. | The function sets `self.tx`, and starts `self.notify_player()`, which never uses it. |
| A task later gets the transaction from a context variable. | Any background task of that function: it inherits the variable. |
| A task holds the transaction at an explicit `commit()`. | A task that waits for that commit, calls `commit()` again, or reads `commit_id`. |
| A running thread holds the transaction. | A thread that has made its calls and signalled the function, and has yet to release its arguments, as in `ThreadPoolExecutor`. |
| A Node.js function waits for a timer, and then uses the transaction. | A background function that waits for a timer. V8 exposes no variable of a suspended function, and closures of one scope share their variables, so even a heap snapshot shows both as holders. |

`test_background_task_without_the_transaction_continues` runs the first two correct programs. The marker would detect the first
two mistakes only by refusing every background task, which the manual allows. caller-mistakes.md has the measurements of promise
hooks and forced collections in Node.js.
