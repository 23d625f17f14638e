# Failures that nobody retrieved left no trace, or exit status 0

Found by a model acting as tester (model-labelled).

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| C: a freed `tillerkv_finish_attempt` conflicts | The next attempt counted as a success | An unretrieved attempt is logged | `tests/c/scenarios.c` |
| A `run` fails during the end of `asyncio.run` | It was only logged | Status 1, unless the caller has a record | `test_end_of_asyncio_run_finishes_started_runs` |
| A `submit` fails in a forked `multiprocessing` worker | `os._exit` runs no exit handler | The failed worker wraps `os._exit` | `test_exit_status_of_a_worker_reports_its_unseen_failure` |
| C#: the application's task fails, and stays reachable | .NET reports only collected tasks | The call records the tasks that await it, and the exit inspects them | The scenario `KeepFailedTask` |

The C# fix reads private fields of `Task`, and reports nothing more on a runtime without them. C and C++ still leave the exit status alone.

**Cost.** Such programs now exit with 1 instead of 0. A failed call in C# also inspects its caller's stack, and lists up to 64 awaiting tasks by reflection. Time was not measured.

.NET passes no continuation for a call that has already failed. For `AsTask()`, the call therefore reports itself as pending, and completes the task before `AsTask` returns
(`KeepTaskOfAnEndedCall`). It recognizes that caller on the stack.

An `async` method that awaits a failed call is still missed (`KeepTaskThatAwaitsAnEndedCall`, expected to fail). Its task is created after the library's last call, and .NET has no
way to list tasks. So the library cannot tell that program from one that has read the task's `Exception`. Reporting "pending" to the `await` would reveal the task, but the optimizer makes that query
identical to `IsCompleted` and `IsFaulted`. A failed call would then look unfinished, and not faulted, to a program that asks.

By reading, the library has these signals, and none separates the mistake from a correct program:

| Signal | The correct program with the same signal |
| --- | --- |
| The calls of `GetStatus` and `GetResult`, and their stacks | Catches the exception in the same method |
| The exception is still reachable at the exit, and was never thrown again | Catches it, and keeps it in a list |
| `UnobservedTaskException` | None, but .NET raises it only for an unreachable task, which is already reported |

Storing an exception in a task calls no virtual member of the exception. A search from the application's static fields would run its type initializers during the exit, and would miss a task in a local variable.
