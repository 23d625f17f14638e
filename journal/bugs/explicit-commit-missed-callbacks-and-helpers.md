# asyncio's explicit `commit()` missed ready callbacks, and the work of a helper task

The callbacks were found by a model acting as tester, and the helper task by one that read the code (both model-labelled). 0.3.0 has both.

- **Symptom.** The debit of a transfer committed alone. Its credit was in a `call_soon` callback or a due timer, or the function that started it and committed ran in another task than `begin`, as under `wait_for`.
- **Cause.** The check listed no plain handles, and took a due timer for one that had run. It marked only the work of the task that called `begin`.
- **Fix.** A callback that is not scheduled counts until the next iteration, by which it has run. Each task that uses the transaction gets its own marker,
  and the commit checks that of its caller. Work that the caller started cannot be an ancestor that waits for it.
- **Test.** `test_ready_callback_fails_an_explicit_commit` and `test_work_of_the_committing_task_fails_a_transaction_of_another`.
- **Cost.** Each call on a transaction from `begin` looks up the current task. Time was not measured.

## What has no fix

`test_task_that_shares_an_actor_fails_an_explicit_commit` is expected to fail. Two rules that make it pass were prototyped:

| Rule | Correct programs that it refused |
| --- | --- |
| Follow shared objects and contexts too | 7 of 43 test cases: each actor with background work |
| Follow a shared object's attribute only if the task's code names it | 1 of 43: `test_task_that_shares_an_actor_may_write_to_its_next_transaction` |

That last program proves that no rule exists. It has the same task, with the same code, as the mistake. It differs only after `commit()` has returned, when it stores its next transaction in the actor.
The commit must be decided before then, so it either refuses the correct program or stores half of the transfer. 0.2.0 and 0.3.0 accept that program (both were run).
Waiting for the task is no third choice, because in the correct program it may wait for the next transaction. Reading the caller's code is none either, because whether it stores that transaction can depend on the commit's result.

The other open cases have such a counterpart too:

| The work | The correct program with the same state at the commit |
| --- | --- |
| Reads a context variable | Sets that variable to its own transaction first |
| Runs on a thread or a greenlet | Has made its writes, has signalled that, and continues |
| Was started by another task, or with another context | Has passed the transaction to the committing task, and waits for its signal (`test_task_may_commit_for_one_that_waits_for_an_event`) |

These show that no rule is complete. One partial rule was added: the blocking `commit()` fails if a greenlet that has not started holds the transaction
(`test_scheduled_greenlet_fails_only_the_commit_of_a_transaction_that_it_holds`). Under gevent each commit therefore lists the young generations, and misses a greenlet that has left them.
