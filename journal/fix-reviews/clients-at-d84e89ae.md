# Test of the clients at d84e89ae

A model acting as tester wrote this page (model-labelled). It ran the unchanged programs as separate processes, on an overloaded machine. The table of finds has the state at that commit.

## Finds

| Find | Severity | Repeated | Control | In 0.3.0 |
| --- | --- | --- | --- | --- |
| A correct function of `run` is reading inside a `TaskGroup` at the end of `asyncio.run`. Its child is cancelled, its own cancellation is deferred, and it commits half of a transfer. The exit status is 0, and nothing is logged. `asyncio.wait` and a handler of `consume` do the same. | Loss | 19 of 20 | 0 of 25 | yes |
| The end of `asyncio.run` hides forgotten work that commits a block in `finally`, whose own `run` awaits another task, or that is a done callback. Half of a transfer commits. | Loss, after a mistake | 18 of 18 | 0 of 30 | no, a regression |
| A program with its own `common.proto` cannot link the C++ client, and aborts at its start with the C library. | Crash | 4 of 4 | 0 of 2 | not run |
| A fenced session's late acknowledgements write a deleted client's ID back into the system rows. It survives `purge`, and is in new backups. | Other | 3 of 3 | 0 of 3 | yes |
| In C, the record of a run that is abandoned after its database has closed stays unknown, without a commit ID. | Other | 3 of 3 | 0 of 3 | yes |

## Reviewed commits

- **a392e0be** fixes its own case: 0 of 6 programs commit half, and 6 of 6 with the earlier Python files. It keeps only frame variables, and only where the library raises the cancellation. The second find has the other paths, which predate it.
- **64b3fc6d** leaves its test as strict. The assertion is unchanged, and the new step only ensures that the request has been sent. The test passed 150 of 150 times, and fails on a copy of the package that keeps the cancelled lease.
- **64e2ee48** followed this test, and passes the programs of the first two finds. A narrower form of the first remained at that commit, in 10 of 10 programs and no control:
  the function depends on a task that started before the attempt, through `asyncio.wait`, or on an unreferenced task that ends a queue in `finally`.

## What ran

New loads in C, C++ and Node.js workers cancel, abandon, free and close calls at random. Databases close, and workers are terminated, under their callers.
The checker compares outcomes, reads, cached snapshots, watches, feeds, generations and queue messages with a change feed. It was not itself tested against a faulty build.

| Load | Faults | Result |
| --- | --- | --- |
| 317,000 transfers, of which 113,000 committed; 23,000 completed watches; 387 workers; 630 s | Kills, pauses and partitions of servers and clients; outages of all nodes or table servers; 7 periods of full disks; 26 prefix restores; splits; a rolling upgrade from 0.3.0 | Only the last find |
| Python: replaced timers, consumers in cached sessions, `written` events, blocking watches, and 3,408 ordered commits with and without own sequences | 18 kills, pauses and partitions; 14 prefix restores | No violation |
| A consumer, a watch and a feed that start before a promotion or a full restore | One run each | All 200 messages took effect once, the watch completed, and the feed got `transaction_too_old` |

## Earlier leads

| Lead | Verdict |
| --- | --- |
| An old session's acknowledgement writes a deleted client's ID. | Reproduced, as the fourth find. |
| `gevent.spawn_later` inside a block commits half; `task.cancel()` before `sys.exit()` commits. | Both now write nothing. |
| `run_coroutine_threadsafe`, or a new `Context`, defeats an explicit commit. | A known issue. Not run. |
| A freed C future of `tillerkv_open_lease` ends a later lease. | Fixed, by reading. The C load freed such futures, but did not check their successors. |
| With two consumers, full disks use an attempt. | Not seen: 6 periods of full disks, 150 messages, `max_attempts=1`, no dead letter. |
| A new snapshot expires while its client leaves failed nodes. | Not seen: 6 of 6 stayed readable with two paused nodes and a retention of 1 s. |

## Leads left

- By reading, the first find also applies to `gather(return_exceptions=True)` and Ctrl-C.
- Seen once: C's `tillerkv_read_page` skips a page silently if the previous future was freed without a cancellation. The header does not say what that does.
- Seen once: loading the C library and the Python module into one process aborts it, as in the third find.
- Go and C# were only read. Not run: TLS, lost shards under clients, wrong clocks, clients of 0.3.0, uvloop, Python 3.12 and 3.13, and sanitizers.
