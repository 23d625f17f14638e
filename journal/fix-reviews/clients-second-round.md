# Review of the second round of fixes to the clients

By a model acting as tester (model-labelled), at commit 329f4531. It covers the changes to the clients since 779e0612.
The servers and clients ran as separate processes, on an overloaded machine. Each find repeated, and passed without its trigger.

## Finds

This table has the state at that commit.

| Find | Severity | Earlier builds |
| --- | --- | --- |
| A callback starts a forgotten task, and the end of `asyncio.run` cancels it. `run` and `async with` commit half of a transfer, with exit status 0. | Loss | New: 779e0612 and 0.3.0 write nothing |
| The same happens to a `run` that waits for a read, if it has a forgotten `gather`, or a task that catches its cancellation. | Loss | Both have it |
| An explicit commit misses a forgotten task if its own task has the address of the ended task that called `begin`. Two calls of `wait_for` committed 50 of 50 half transfers. | Loss | Both have it |
| The end of `asyncio.run` refuses an ended block that has started an unrelated task. The exit status is 1. | Refusal | Both drop it silently |
| With 1,000 concurrent transactions, an explicit commit after a `gather` of reads takes 4 to 5 ms of CPU time, or 7 ms inside `wait_for`. | Slowdown | 0.3.0 takes 0.2 ms; 779e0612 takes 0.8 and 4.7 ms |
| With gevent and `gc.disable()`, each explicit commit visits the whole heap, which takes 51 to 64 ms for 2 million objects. | Slowdown | New: both take 0.5 ms |
| `lease.close()` in a signal handler waits for its timeout if the signal arrives just after a `run` has begun: 16 of 1,200 closes. | Delay | Not run |

## What held

| Load | Result |
| --- | --- |
| The scripts of the 13 finds of [the last test](clients-at-779e0612.md) | All passed |
| Its random orders, cancellations and exits of asyncio | 20,726 calls; none was lost or out of order |
| The end of `asyncio.run` at 7 iterations, for 16 kinds of work and 4 forms of commit | 448 cases; no failure but the finds above, and none with an explicit commit |
| A foreign write after a conflict range without reads, in a database and three kinds of session | 400 of 400 detected |
| Such a `run` on a busy range, in a pipeline, on a new client, after 40 idle seconds, and after a failover | Each ended properly; at most 4 attempts on the busy range |
| asyncio, blocking and Node.js consumers with `max_attempts=1`, through 6 pauses of servers | 3,000 messages, each handled once; no dead letter |
| The same consumers, with 12 messages that hang, fail or crash among 400 others | Exactly those 12 became dead letters |
| The same, beside a consumer of 0.3.0 | Nothing was lost or handled twice. 13 healthy messages also became dead letters, by reading because 0.3.0 counts a whole crashed batch |
| 16 automatic and manual leases, through 15 kills and pauses of nodes and table servers | None ended; 18 unrenewed leases of 1 s ended within 5.6 s, including the outage |
| A cancelled `open_lease` in asyncio, followed by another | 500 successors stayed live |
| `lease.close()` in a signal handler, during runs | 150 closes; each run's result agreed with the stored count |
| Failed C# calls, awaited or converted by `AsTask`, in three modes of the compiler | 120,000 calls failed properly; a kept task gave exit status 1 in each mode |

## Changed tests

These verdicts are by reading.

| Test | Verdict |
| --- | --- |
| `test_conflict_range_of_begin` | Justified, and as strict. It asserted the old behavior, in which the call had no effect. |
| `KeepTaskOfAnEndedCall`, `test_wait_for_a_handler_that_blocks_the_event_loop_uses_no_attempt`, two lease scenarios and one takeover scenario | Only their markers of an expected failure were removed. |
| `test_failed_disposal_keeps_the_exception_of_its_block` | The same assertions, in a helper. |
| `iterate_range` of the conformance client | Stricter: it asks the driver again after an error. |
| `test_correct_explicit_commit_succeeds` | Stricter: it has more cases. |
| `test_concurrent_blocks_start_their_commits_together` | Justified, with the same bound. Only a session's blocks share an order now. |
| The queue tests of `KeyboardInterrupt` and of a `close` in a handler | Stricter: they assert the count of each of three attempts. |
| The queue tests of an outage during a read, and of a handler that always times out | Narrower. Both were new in this round, and moved from the conformance suite to asyncio alone. Their replacement there covers a first timeout, so no test shows in the other languages that repeated timeouts make a dead letter. |

## Leads

- On a new client, an explicit commit with a conflict range and no read fails with `transaction_too_old`, although nobody has written the range.
  The manual allows that, but a short program with one such block then fails at every start.
- Not tried: wrong clocks, `open_sessions` on a saturated cluster, C and C++ programs of their own, uvloop, Python 3.12 and 3.13, and sanitizers.
