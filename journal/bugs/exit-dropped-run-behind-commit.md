# The end of `asyncio.run` dropped a `run` that waited behind a commit

Found by a model that read the code, and reproduced by a model acting as tester (both model-labelled). 0.3.0 has it too.

- **Symptom.** `main` created a task for a `commit` and one for a `run`, and returned. The `run` never started, and was logged as failed. Without the commit, it finished.
- **Cause.** A `run` waits for the earlier commits of its session to start: for one iteration, or for the check of their holders. Only its later waits deferred the cancellation by the end of `asyncio.run`.
- **Fix.** This wait defers it too. A `run` that the program has cancelled before still does not start.
- **Test.** `test_end_of_asyncio_run_finishes_uncancelled_runs_behind_a_commit`.
- **Cost and limits.** If the function of such a run awaits anything but its transaction, the exit waits for it until the run's timeout, as for one that waited for its turn in a cached session.
- **Later fix.** The run was still dropped if the program had cancelled any other task that waited for the same check. Each task now waits on a future of its own
  (`test_end_of_asyncio_run_finishes_or_reports_each_commit`).
