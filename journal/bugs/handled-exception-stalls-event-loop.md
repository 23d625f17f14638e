# A handled exception made each asyncio `run` visit all tasks

Found by a model acting as tester (model-labelled).

- **Symptom.** Beside 50,000 idle tasks, a function that handled an exception fell from 9,000 to about 100 calls/s, with stalls of over 1 s.
- **Cause.** The exception's frames kept the transaction in a cycle. Each collection of that cycle first listed all tasks, to keep them alive.
- **Fix.** The first proof starts from the ended frames in the young generations, and from those of the function's failed tasks, so it needs no collection.
  A collection keeps only the tasks of its own generations.
- **Test.** `test_check_of_a_correct_function_visits_no_older_task`.
- **Cost.** On a busy machine, such a call took 0.15 ms of CPU time, or 0.66 ms with a failed `wait_for`, against 0.04 ms without an exception (one run).
