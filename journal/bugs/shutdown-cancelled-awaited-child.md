# The end of `asyncio.run` cancelled the child task of a correct function, and half of a transfer committed

Found by a model acting as tester (model-labelled). 0.3.0 has it.

- **Symptom.** A function of `run` was reading inside a `TaskGroup` when `main` returned. It committed without the results of its child task, with exit status 0, in 10 of 10 programs.
- **Cause.** The shutdown cancelled both tasks. The library deferred the function's cancellation, so that the run could finish, and a `TaskGroup` ignores a cancelled child.
- **Fix.** After a deferred cancellation, an attempt commits only if none of the tasks below was cut short. Otherwise the run is cancelled, which is logged and sets exit status 1.
  A task that the shutdown cancelled is complete only if it was reading this transaction and has ended normally.
  - Its children at the shutdown that have a done callback, as in a `TaskGroup`, wait for a run or a commit, or share a queue or another container with the function.
  - The children that it starts later, which a task factory records from the start of the shutdown.
  - Any task that one of these passes to `asyncio.wait` or `gather`.
- **Earlier versions.** Two further testers broke them. They missed earlier tasks, later children, and a child whose `cancelling()` count was stale. Searching from every function delayed the end of 2,000 runs by 35 s.
  A search through uvloop's timers took an unrelated task for a dependency (`test_forward_search_expands_no_timer_of_uvloop`).
- **Rejected.** Never deferring inside the function would end every run that is reading at the shutdown, which the manual promises to finish.
  An earlier task does not count if the function learns of its end in another way, as from an event that a `finally` clause sets. Such a function would also commit after that task's exception.
  Counting the references of a task, instead of the search, failed because `all_tasks` holds a varying number of them.
- **Test.** `test_end_of_asyncio_run_commits_only_if_child_tasks_complete`. Seven of its cases each failed before a version of the fix, as did three of `test_end_of_asyncio_run_commits_no_function_that_depends_on_a_task`.
- **Cost.** A run that has started an unrelated background task can now fail at a shutdown. Time was not measured.
- **Open.** The fix inspects a function only while it is suspended. From Python 3.12 on, `gather` of ended tasks does not suspend, so it misses an earlier task there, as it does behind shared state.
  With `return_exceptions=True`, the function gets the `CancelledError` as a result, and can commit if it ignores that.
  `test_end_of_asyncio_run_commits_no_function_that_gathers_an_ended_task` is an expected failure on those versions.
- **Failed attempt.** A prototype never deferred a cancellation inside the function. On Python 3.12, that test then passed, but 14 of the 75 other cases of the shutdown failed, such as
  `test_end_of_asyncio_run_finishes_started_runs`. Correct programs then lose the runs that are reading when `main` returns, which 0.3.0 finishes. That is worse than this bug, which needs a function that ignores
  a task's `CancelledError`. By reading, `gather` leaves no mark on an ended task, so only a replacement of asyncio's own functions could observe that call.
