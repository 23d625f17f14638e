# Test of the clients at 779e0612

A model read most of src/client and the bindings, and ran the unchanged programs as separate processes. The findings are model-labelled.

## What ran

Each load of the first table ran on three nodes and three table servers with TLS. Its checker compares each reported outcome with the stored rows, a change feed and a queue.
The Go, C# and Node.js loads are earlier testers' programs under new faults. No checker found a violation.

| Clients | Duration | Faults |
| --- | --- | --- |
| Go, Node.js, gevent | 70 s | 10 kills, 6 pauses, 10 client partitions |
| C#, Node.js, gevent | 80 s | 4 times full row disks, 8 kills, 7 pauses |
| Go, Go ownership | 70 s | 2 times full row disks, 6 kills, 8 pauses, 8 client partitions |
| Go ownership, Node.js, gevent | 110 s | 3 outages of 4 or 12 s, 10 kills, 2 pauses, 11 client partitions |
| Go, Node.js, C# | 110 s | 9 times full disks of log and rows, 7 kills, 1 pause, 3 client partitions |

That is about 76,600 calls in Go, 40,600 in Node.js, 36,700 in C# and 19,800 under gevent, with random cancellations and timeouts. The last three loads used the read-write role.
The ownership load made about 18,600 claims and opened about 1,800 leases. It compared `list_sessions`, fence events and `watch_leases` with what the client held.

| Further check | Result |
| --- | --- |
| Earlier loads of the cached-session model (8,479 calls) and of queues (7,529 messages) | No violation. |
| 225 Node.js workers, and 8 processes, ended with many kinds of call pending | No crash or hang. |
| tests/python on Python 3.13, with current gevent, uvloop and AnyIO; the module was compiled by hand from unchanged sources | 1,155 passed, 2 expected failures. |
| 19 kinds of unawaited work in `run`, `async with` and `commit`, on 3.11, 3.13, eager tasks and uvloop | `run` and `async with` never committed half. `commit` did for five kinds. |
| 4,000 seeded ends of `asyncio.run`, with 20,726 calls of `run` and `commit` | None was out of order. 1,008 that nobody had cancelled were not stored (find 4). |

## Finds

No find loses an acknowledged commit. Each showed in 3 of 3 runs, and each control passed 2 of 2.

| | Severity | Find | In 0.3.0 |
| --- | --- | --- | --- |
| 1 | Loss | The commit of an `async with` block that has ended is dropped at the end of `asyncio.run`, silently and with status 0. | yes |
| 2 | Loss, after a mistake | asyncio's explicit commit misses a `call_soon` callback or a due timer, and commits half a transfer. | yes |
| 3 | Wrong answer | A session's later `commit` or `run` overtakes the commit of an `async with` block, so the older write wins. | yes |
| 4 | Wrong answer | An explicit commit that fails at the end of `asyncio.run` is not logged, and the status is 0. The fuzz also shows that 22efe816 drops a `run` if another task was cancelled. | yes (the first part) |
| 5 | Hang | The lease of a Node.js worker that dies during `db.consume` stays live, so nobody takes its actors. | not run |
| 6 | Hang | Under gevent, a call from its native thread pool hangs the client beyond its timeout. | yes |
| 7 | Hang | Go's `Consume` ignores its cancelled context during an outage. | not run |
| 8 | Other | A cancelled `open_lease` keeps retrying, and ends the engine's next lease. | yes |
| 9 | Other | Under gevent, any waiting `threading.Timer` fails every explicit commit with `TypeError`. | no, a regression |
| 10 | Other | A cancelled task that iterates `open_sessions` keeps claiming, and releases nothing. | yes |
| 11 | Other | A `CancelledError` inside a handler ends asyncio's `consume` silently. | yes |
| 12 | Other | `close` from a signal handler uses an attempt of the blocking consumer's message. | uses the attempt too |
| 13 | Other | An outage during a handler's read uses an attempt. The manual can be read as allowing this. | not run |

## Earlier leads

| Lead | Verdict |
| --- | --- |
| An outage during a handler's read counts as an attempt. | Reproduced, as find 13. A partition of the client alone used none in blocking Python (one run). |
| `KeyboardInterrupt` in a blocking handler counts as its failure. | Reproduced with `SystemExit`, in find 12. |
| A cancelled `delete_client` or a closed `open_sessions` fences a later session. | Fixed, by reading. The ownership load closed many streams without a fence. The same mistake remains as finds 8 and 10. |
| Cancelling asyncio's `consume` strands a claim; threads get a false `StopIteration`; a repeated read-only commit loses its reads; a waiting caller-owned commit is aborted by an earlier one; a Go handler's panic; a cancelled `GetOutcome`; a watch from before a refill. | The code or the changelog has a fix for each. They were not run again. |
| `consume` ends with `out_of_space`. | Not seen in 15 periods of full disks. |
| `get_outcome` could take `range_lost` for "not committed" (new). | Refuted by reading: the leader answers `unavailable`. |
| An old session's acknowledgement writes a deleted client's ID. | [Fixed later](../bugs/acknowledgement-restores-deleted-id.md). It needs many separate unknown outcomes after the session's last commit. `scan` shows no system rows. |

## Leads left

- Seen once: `lease.close()` from a signal handler, during a blocking `run` of that lease with a timeout of 8 s, had not returned after 20 s. It lacks `_abandon_enclosing_runs`.
- Seen once: `gevent.spawn_later` inside `with db.begin()` commits half a transfer. So did asyncio's explicit `commit` with `run_coroutine_threadsafe`, or a task with a new `Context`.
- By reading: C#'s `ConsumeAsync` has find 7, and a freed C future of `tillerkv_open_lease` has find 8.
- By reading: `task.cancel()` followed at once by `sys.exit()` lets the cancelled `run` finish and commit.
- By reading: with two consumers, a claim that expires while the disks are full can use an attempt.
- The comment of Go's `Session.Close` still says that garbage collection releases the client ID.
- Not tried: own loads in C and C++, watches under faults outside asyncio, workers under faults, restores under consumers, mixed releases, Python 3.12, sanitizers.
