# The check for missing `await`s blocked the event loop

Found by a model acting as tester (model-labelled).

- **Symptom.** Beside 50,000 idle tasks or a `defaultdict` of 1,000,000 entries, a correct transaction took 11 to 232 ms of
  CPU time.
- **Cause.** Finished tasks of a block, and the reference cycle of a failed `wait_for`, caused a traversal of all tasks. The
  trace copied all elements of a container's subclass.
- **Fix.** A block whose variable is the only reference needs no traversal. The trace follows the exceptions of the tasks
  that read from the transaction, and bounds subclasses. The three cases then took 0.7 to 1.2 ms (one run).
- **Test.** `test_finished_work_causes_no_traversal_of_all_tasks`, `test_large_container_subclass_is_not_copied`.
- **Cost.** Each read in `run` records its task. Other reference cycles still cause the traversal, including that of a helper
  that fails under `wait_for` before any read.
