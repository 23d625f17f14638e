# A C API under the Go and C# clients

Game backends are mostly written in C# and Go. A client in either language would have to repeat the retries, the session pipeline and the
failover of the C++ client, so both call it through a C API. They drive `begin_run` and `finish_attempt`, as Python and Node.js do. The C
layer also holds what those two each implement for themselves: the meaning of a cancellation for each operation, the count of reads whose
results the caller has not received, and the cancellation of a discarded attempt's watches.

## Choices

Only the chosen side of each was built.

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Handles | Integers in a partitioned table | With pointers, a `Close` or a finalizer that races with a call is a use after free, and each language needs its own reference count. |
| Completion | A queue of tokens with an eventfd | A callback runs managed code on the client's thread, which a garbage collection then pauses. Go reads the descriptor through its own poller. |
| Cancelling an explicit commit | No effect | The client acknowledges an outcome that it has delivered, so a caller that had stopped waiting could not ask for it. A run can be cancelled, because `abandon_run` keeps its outcome. |
| Ordered calls in Go | `ReserveRun`, whose caller starts the goroutine | Go runs no code at exit, so a `Submit` would accept work that the end of `main` drops silently. |
| Result of `RunAsync` | A `ValueTask` on our own source | A `Task` cannot say whether anyone has seen its failure. |
| Error of an interrupted commit | Never matches the context's error, and is no `OperationCanceledException` | Callers retry after those, which would apply the transaction twice. |

## What went wrong

- A C# failure inside the application's own unawaited task was silent at exit, because `UnobservedTaskException` comes from a finalizer.
  The exit now collects garbage, and reports the errors that only a pending finalizer keeps alive. A task that is still reachable stays unreported.
- The first handler of that event logged every error of the client, including those of watches that had lost a `Task.WhenAny`. It now logs
  only the errors of runs and commits.
- A C# function that returned `items.Select(async ...)` committed none of those writes. A result type that contains an awaitable is refused.

## Passing a cached session's turn

At first one cached session made 4,600 commits/s in Go and 2,400 in C#, against 9,100 in C++, in single runs on an oversubscribed machine.
A profile of Go had 59% of its samples in the kernel, mostly for wake-ups: `finish_attempt` grants the next call its turn on the caller's
thread, and the token then went through the eventfd to another thread.

The table has medians in µs per action, for 32 concurrent calls of 4 cached reads and 2 writes, with one node and one table server. The
variants ran alternately, 3 times for the first two rows and 5 times for the others.

| Change | Elapsed, before and after | CPU, before and after |
| --- | --- | --- |
| Go: a cached read that found the loop busy spins for up to 100 µs. Not kept | 156, 136; ranges 116-167 and 118-229 | 215, 213 |
| Go: the caller takes ready tokens before it waits. Replaced by the next row | 156, 101 | 215, 176 |
| Go: the same, and `tillerkv_defer_notifications` suppresses the signal | 109, 99; ranges 98-137 and 81-142 | 190, 165 |
| C#: the same | 130, 106; ranges 100-192 and 88-173 | 275, 214 |

The gain in CPU time appeared in every pair of runs. That in elapsed time is within the noise.

## Remaining costs

A cached scan of 200,000 rows takes 3.5 times as long as in C++. The C++ client allocates two strings for each row, and the binding then
copies and frees them; the C++ figure excludes the freeing. The profile is flat, with page faults first. Closing the gap needs packed rows
from the C++ client.

Operations that `bench.operations` lacks, in µs, from one run of a separate program:

| Operation | Go | C# |
| --- | --- | --- |
| Pack; unpack a tuple of 3 elements | 1.9; 1.6 | 1.4; 0.8 |
| Cached snapshot of 200,000 rows: open; `get` | 49; 1.3 | 49; 1.0 |
| One of 200,000 mutations of a change feed | 0.5 | 0.6 |
| Start and cancel one of 50,000 watches | 7.5 | 8.4 |
| Open one of 20,000 sessions | 13 | 14 |
| Consume one of 5,000 messages, 256 at a time | 51 | 56 |

## Cost of each operation

These are medians of three runs at commit c72763c, with 3 nodes and 3 table servers on one 32-vCPU VM that had other work. Runs differ by a
factor of 2, and by more for the small `get`. Rows have 100-byte values.

| Operation | C++ | Go | C# |
| --- | --- | --- | --- |
| `get` of 8 B; of 1 MiB, in ms | 0.18; 1.8 | 0.31; 2.3 | 0.35; 4.3 |
| Commit of 8 B; of 100,000 rows, in ms | 1.6; 130 | 1.6; 140 | 1.3; 100 |
| 200,000 rows through `iterate_range`; from a cache, in ms | 120; 31 | 210; 110 | 140; 100 |
| Cached `get`, in µs | 2.5 | 4.5 | 3.7 |
| Commits/s of 512 concurrent runs; of one cached session | 127,000; 7,500 | 85,000; 5,600 | 81,000; 7,300 |

```sh
source scripts/setup.sh && build_preset release tillerkv tillerkv_python tillerkv_c operations_executor
build_go_programs && install_dotnet && build_dotnet_programs
PYTHONPATH=build/release/python python3 -m bench.operations --interfaces cpp go dotnet
```
