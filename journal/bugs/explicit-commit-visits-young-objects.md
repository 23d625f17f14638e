# The check of an explicit commit in Python visits all young objects

Found by a model acting as tester (model-labelled). Open. Both cases are slower than in 0.3.0.

- **Symptom.** With 1,000 concurrent asyncio transactions, a commit after a `gather` of reads took 4 to 5 ms of CPU time, or 7 ms inside `wait_for`, against 0.2 ms in 0.3.0.
  With gevent and `gc.disable()`, each explicit commit takes 51 to 64 ms beside 2 million objects, against 0.5 ms.
- **Cause.** The check finds callbacks and unstarted greenlets among the garbage collector's young objects. The ended tasks of `gather` keep the context that triggers it, and without collections every object stays young.
- **Attempt.** A cheaper filter lowered the asyncio times to 1.9 and 4.2 ms, in one run on an overloaded machine. The time still grows with the number of young objects. No fix was tried for gevent.
- **Why the check stays.** Without it, such work commits half of a transfer.
- **Tests.** `test_commit_after_gather_visits_no_work_of_other_tasks` and `test_commit_without_garbage_collection_visits_no_old_objects` are expected failures.
