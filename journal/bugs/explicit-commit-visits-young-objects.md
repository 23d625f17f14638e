# The check of an explicit commit in Python visited all young objects

Found by a model acting as tester (model-labelled). Both cases were slower than in 0.3.0.

- **Symptom.** With 1,000 concurrent asyncio transactions, a commit after a `gather` of reads took milliseconds of CPU time.
  With gevent and `gc.disable()`, each explicit commit took 51 to 64 ms beside 2 million objects, against 0.5 ms.
- **Cause.** The check found callbacks and unstarted greenlets among the garbage collector's young objects. The ended tasks of `gather` kept the context that triggers it, and without collections every object stays young.
- **Failed attempts.** A cheaper filter, first in Python and then in C++, gained little or nothing. Most of the time is the listing of the young objects.
- **Fix for asyncio.** A task that used the transaction and has ended loses its markers, if nothing else has its context. A commit after `gather` then needs no search.
  If another search finds more than 128 young futures and callbacks, it collects the young generations, which assigns each to its scope once.
- **Fix for gevent.** Its `add_spawn_callback` records each spawn, and a commit looks only at those since its `begin`. That also finds a greenlet that has left the young generations.
- **Tests.** `test_commit_after_gather_visits_no_work_of_other_tasks`, `test_commits_beside_cancelled_timers_visit_other_work_only_once`, `test_commit_without_garbage_collection_visits_no_old_objects`.
- **Cost.** Each spawn creates a weak reference. With `gc.disable()`, an asyncio commit whose scope has other work still lists all objects.

These are the CPU times of a transaction among 1,000, from one run each on an overloaded machine.

| Transaction | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| Sequential reads | 0.08 ms | 0.14 ms | 0.13 ms |
| `gather` | 0.12 ms | 1.61 ms | 0.36 ms |
| `gather`, and the commit inside `wait_for` | 0.16 ms | 2.71 ms | 0.41 ms |
