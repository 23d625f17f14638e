# C#'s `RunAsync` ignored its timeout, and `Dispose` blocked its own runs

Found by a model acting as tester (model-labelled).

- **Symptom.** A function awaited a call that never replied, and its run outlived both its timeout and its token. Separately, `Dispose` on an exclusive
  `TaskScheduler` waited for 30 s, and none of the started runs committed.
- **Cause.** The run awaited only its function. The function's `await` captured the scheduler, which `Dispose` was blocking.
- **Fix.** The C API exports `tillerkv_wait_for_run_end`, and a function that waits for over 10 ms races with it. Functions start on the default scheduler.
- **Test.** The scenarios `EndRunsWhileTheirFunctionsWait` and `DisposeOnAnExclusiveScheduler`.
- **Cost.** One timer for each attempt that waits.
