# A correct `async with` block was slow, or was refused

Found by a model acting as tester (model-labelled).

- **Symptom.** Beside 50,000 tasks, a block that stored its transaction in an actor's helper object, or called a recursive nested function,
  took 91 to 112 ms of the loop's CPU time instead of 0.3 to 0.5 ms. If its variable was also a parameter of its task's outermost coroutine,
  the commit failed with `invalid_argument`. The new tests also showed a refusal if a timer called a shared actor that kept the transaction.
- **Cause.** Since 3abc069, a block searched the heap whenever a bounded trace missed a reference. The search counted the block's own task as
  one with the transaction as an argument, and followed every timer's callback even if it was shared. No release had this.
- **Fix.** The search is removed for blocks, which again examine only the work with their context. A shared callback of a timer counts only
  if it is a function, and a shared variable of its closure only if the value is the transaction itself.
- **Tests.** `test_block_whose_variable_is_a_parameter_commits_without_a_heap_search`, `test_timer_may_call_a_shared_actor_that_keeps_the_transaction`.
  The tester's five blocks take 0.27 to 0.50 ms, and 0.35 to 0.53 ms at a08d667 (medians of 11, on a busy machine).
- **Cost.** The mistakes in callback-context-undetected.md are undetected in blocks again.

**Present tests.** afb23838 replaced this mechanism by [one rule](../client-call-ends.md#unawaited-work).
`test_local_variables_of_a_block_cause_no_visit_of_the_heap`. A block whose shared actor keeps the transaction is now refused by design:
`test_work_that_shares_a_variable_of_the_block_is_refused`.
