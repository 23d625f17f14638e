# The check for missing `await`s blocked the event loop

Found by a model acting as tester (model-labelled).

- **Symptom.** Beside 50,000 idle tasks or a `defaultdict` of 1,000,000 entries, a correct transaction took 11 to 232 ms of
  CPU time.
- **Cause.** Finished tasks of a block, and the reference cycle of a failed `wait_for`, caused a traversal of all tasks. The
  trace copied all elements of a container's subclass.
- **Fix.** A block whose variable is the only reference needs no traversal. The trace follows the exceptions of the tasks
  that read from the transaction, and bounds subclasses. The three cases then took 0.7 to 1.2 ms (one run).
- **Test.** `test_check_of_a_correct_function_visits_no_older_task`. The bug [returned once](handled-exception-stalls-event-loop.md).
- **Cost.** Each read in `run` records its task. Other reference cycles still cause the traversal, including that of a helper
  that fails under `wait_for` before any read.
