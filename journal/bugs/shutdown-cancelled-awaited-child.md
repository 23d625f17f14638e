# The end of `asyncio.run` cancelled the child task of a correct function, and half of a transfer committed

Found by a model acting as tester (model-labelled). 0.3.0 has it.

- **Symptom.** A function of `run` was reading inside a `TaskGroup` when `main` returned. It committed without the results of its child task, with exit status 0, in 10 of 10 programs.
- **Cause.** The shutdown cancelled both tasks. The library deferred the function's cancellation, so that the run could finish, and a `TaskGroup` ignores a cancelled child.
- **Fix.** Before the shutdown, each scope lists the tasks that it has started and whose end it can observe: those with a done callback, those that its variables lead to, and those that share a queue or another container with it.
  A cancelled task that the function later passes to `asyncio.wait` or `gather` counts too, whoever started it. The tester found that and the queue in a first version of this fix.
  After a deferred cancellation, the attempt commits only if each of them was reading this transaction and has ended normally. Otherwise the run is cancelled, which is logged and sets exit status 1.
- **Rejected.** Never deferring inside the function would end every run that is reading at the shutdown, which the manual promises to finish.
  An earlier task does not count if the function learns of its end in another way, as from an event that a `finally` clause sets. Such a function would also commit after that task's exception.
  Counting the references of a task, instead of the search, failed because `all_tasks` holds a varying number of them.
- **Test.** `test_end_of_asyncio_run_commits_only_if_child_tasks_complete`. Its six cases with an interrupted child failed before, as did three of `test_end_of_asyncio_run_commits_no_function_that_depends_on_a_task`.
- **Cost.** A run that has started an unrelated background task can now fail at a shutdown. Time was not measured.
