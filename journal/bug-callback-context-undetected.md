# Half a transfer committed if its callback had an explicit context

Found by a model acting as tester (model-labelled).

- **Symptom.** The asyncio `run` missed a future's callback with an explicit `context=`. An `async with` block missed such timers and tasks too,
  and every callback of a plain future. The new tests also showed that a callback with `context=None` made the check raise `AttributeError`,
  and that a block missed a timer whose function was also in a variable.
- **Cause.** The check selected callbacks by the marker in their context. A block made no check without a live marker, and listed no futures.
- **Fix.** Both now use one rule. If the variables and the context do not account for every reference to the transaction, every timer and
  callback counts, in any context. A block also counts a task that has the transaction as an argument.
- **Tests.** `tests/python/test_pending_callbacks.py`; `*_with_explicit_context_*` and `test_future_callback_that_is_ready_*` in `test_ready_queue.py`.
- **Cost.** An older timer or callback whose closure shares the variable of `async with db.begin() as tx` now fails that block. A block pays for
  the same search as `run`, which took 46 instead of 30 ms beside 10,000 sleeping tasks. The table has the loop's CPU time for each block, in ms,
  before and after. Each figure is one measurement of 50 transactions on a busy machine.

| The block | No other work | 10,000 sleeping tasks |
| --- | --- | --- |
| Keeps nothing | 0.14; 0.18 | 0.26; 0.15 |
| Sets `self.tx` | 0.24; 0.28 | 0.20; 0.34 |
| Has a local function and a timeout | 0.15; 0.40 | 0.23; 0.55 |
| Stores the transaction in a distant object | 0.13; 5.7 | 0.16; 41 |

**Open.** Correct work from before a block may hold its transaction: a watchdog that receives it before `async with tx`, or a worker that keeps
its last item. Python 3.11 records the origin of a task or callback only in its context. So a block still misses work with an explicit context
if the transaction may have been shared before the block, and such a task unless the transaction is its argument.
`test_late_work_that_resembles_older_work_fails_the_block` is expected to fail, and
`test_callback_from_before_the_block_may_hold_the_transaction` has the correct program that a stricter rule would refuse.
