# A blocking `with` block committed half a transfer beside a waiting timer

Found by a model acting as tester (model-labelled).

- **Symptom.** A block wrote the debit and started a `threading.Timer` for the credit. The debit committed alone. 0.2.0 had refused this, and also an
  asyncio task that held the transaction and raised just after the function returned. An explicit asyncio `commit()` refused nothing in either release.
- **Cause.** The proof of unreachability replaced all older checks, but cannot apply where the caller keeps the transaction. A task that fails releases
  its reference, so the proof then holds.
- **Fix.** `_pending_work.py` looks for evidence of the mistake instead. Each first commit checks the waiting thread timers. A context variable marks the
  tasks, timers and callbacks that start after `begin`. If one of them holds the transaction at `commit()`, or raises with it during the check, the
  commit fails. A future with a callback now counts as work also in a block's own variable.
  The first version of this check missed two cases, which an intermittent failure of its test revealed: a holder that passed the transaction to a new
  timer during the check, and work that a collection promoted before it had its context.
- **Test.** `tests/python/test_pending_work.py`.
- **Cost.** Each asyncio transaction sets a context variable twice. If marked work still exists, the commit lists the young generations of the garbage
  collector. A callback of the collector records the marked work that leaves them, so no commit visits all tasks.
- **Limits.** At an explicit commit, a task that reaches the transaction only through a shared actor or a context variable is indistinguishable from correct
  code ([proof](late-work-half-transfer.md)). A [later fix](explicit-commit-missed-callbacks-and-helpers.md) covers a commit by another task than that of `begin`.
  A task tracks its newest 64 open transactions.
