# Review of the fixes for the end of `asyncio.run`, and of repaired tests

A model that wrote none of the changes did this review (model-labelled), on an overloaded machine. Each time is from one run. The control was d84e89ae.

**Commits.** Clients: 05d98a8a, 64e2ee48, e54e2add, cc48eae7, 5f592f02, 962fc620, c43b1383, c78e55d3. Tests: 57f66cff, c4445162.

## Finds

c78e55d3 fixes the first three, and their scripts then passed. The fourth is open.

| Find | Since | Evidence |
| --- | --- | --- |
| A correct function with a `TaskGroup` still committed half at the end of `asyncio.run` | Before d84e89ae | A child with a stale `cancelling()` count, a child that started later, or over 64 open transactions. Each in 6 of 6 programs |
| The searches at the shutdown made correct runs time out | 05d98a8a or 64e2ee48 | 2,000 runs with a reading child took 35 s instead of 1.1 s, and 397 committed. Now all commit, in 4.5 s |
| An unreachable future with a callback refused a run | e54e2add | All of 100 concurrent runs, and none of 10 |
| With uvloop, a run that has started an unrelated sleeping task fails at the shutdown | After d84e89ae | 8 of 8 programs. Nothing is written, the failure is logged, and the exit status is 1. With the default loop, it commits |

## What ran without a find

- The five scripts of the earlier finds.
- At c78e55d3, 26 forms of a function that is reading at the shutdown, on Python 3.11, 3.12 and 3.13, and one more on 3.11. With uvloop, none of the 27 committed half.
- Eight correct and four mistaken uses of tasks and timers, each in concurrent runs, blocks and explicit commits. Fourteen uses of greenlets.
- 1,600 C runs whose commit, close and abandonment race. Every known outcome agreed with the store, and every unknown one had a commit ID.
- On one core: 93 Python and C tests three times before c78e55d3, and 22 once after it. The new conformance tests ran at least twice in each language but C#, on the programs of d84e89ae.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_replacing_three_disks_in_turn_keeps_every_row` | Its assertions and timeouts are unchanged. It fails if the gate returns 0 or 1.5 s after the copy starts. A copy now takes about 3.5 s instead of 36 s, so it misses a gate that errs only after a longer wait, and it no longer copies a long history |
| `test_competing_consumers_apply_each_message_once_across_a_failover` | As strict, by reading. The cause of its two timeouts remains unknown |
| `test_earlier_requests_do_not_supersede_drain_through_node_with_old_topology`, `wait_until_stopped`, the identity of a test server | As strict, by reading |
| `test_cancellation_between_two_attempts_of_a_run_uses_no_attempt` | Stricter, by reading |
| Three Python tests that were expected failures | Only the marker was removed |

## Leads

- 900 correct blocks, 300 at a time, that each leave the transaction in a garbage cycle take 18 to 25 s of CPU time, also at d84e89ae.
- 300 concurrent explicit commits with a forgotten task took 13 s to be refused, at e54e2add.
- A run that cancels a child of its own during the shutdown fails, by reading. That is reported.
- The Node.js, Go and C# clients were not run after the schemas moved. Nor was a mixed cluster.
