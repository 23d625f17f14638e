# A cancelled timer made the asyncio `run` refuse a correct function

Found by a model acting as tester (model-labelled).

**Symptom.** A function kept its transaction in a context variable, and bounded a read with `asyncio.timeout`. 10 to 19 of 20
calls failed with `invalid_argument` if the process had an earlier timer.

**Cause.** The cancelled timer stayed in the event loop with its copy of the context, and the search followed that context to
the transaction.

**Fix.** The traversal follows no context, because every task and timer inherits one. A cancelled timer has no other
reference.

**Test.** `test_correct_function_commits`, with `cancel_timers_whose_context_has_the_transaction`. The bug [returned once](inert-references-refuse-run.md).

**Cost.** None.
