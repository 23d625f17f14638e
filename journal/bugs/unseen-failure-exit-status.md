# Failures that nobody retrieved left no trace, or exit status 0

Found by a model acting as tester (model-labelled).

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| C: a freed `tillerkv_finish_attempt` conflicts | The next attempt counted as a success | An unretrieved attempt is logged | `tests/c/scenarios.c` |
| A `run` fails during the end of `asyncio.run` | It was only logged | Status 1, unless the caller has a record | `test_end_of_asyncio_run_finishes_started_runs` |
| A `submit` fails in a forked `multiprocessing` worker | `os._exit` runs no exit handler | The failed worker wraps `os._exit` | `test_exit_status_of_a_worker_reports_its_unseen_failure` |
| C#: the application's task fails, and stays reachable | .NET reports only collected tasks | The call records the tasks that await it, and the exit inspects them | The scenario `KeepFailedTask` |

The C# fix reads private fields of `Task`, and reports nothing more on a runtime without them. It misses a task that starts to await a call only after
its failure, because .NET then passes no continuation (`KeepTaskOfAnEndedCall`, expected to fail). C and C++ still leave the exit status alone.
