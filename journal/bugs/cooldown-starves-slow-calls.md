# The cooldown after a reservation made slow calls time out

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Ten clients repeated a function of 0.3 s on one key, and 5 to 11 calls a minute reached their timeout of 10 s.
  This was a regression of the [cooldown](slow-functions-starve-fast-calls.md).
- **Cause:** The head of the queue was past its hold deadline, so it bypassed the cooldown. It therefore got no reservation,
  and its next attempt joined the end of the queue.
- **Fix:** A commit that requests a long reservation has a hold deadline of 8 s instead of 2 s. This replaces a first fix,
  which extended the deadline by each cooldown, up to 2 s in total, and failed for longer queues.
- **Tests:** `HotKeyTest.CooldownsStarveNoneOfTenSlowFunctions`, `HoldsRequestForLongReservationUntilSlowHoldDeadline`, and
  `CooldownsStarveNoneOf24SlowFunctions`, which failed with 12 of 12 seeds under the first fix, and fails with none now.
- **Cost:** The commit of a slow function, and its session's later commits, can be held 6 s longer.
- **Second fix:** A commit that waited for over 8 s still lost its position. The leader now keeps a token's position across its
  attempts (`ManySlowFunctionsAllCommit`, `TokenKeepsPositionAfterHoldDeadline`). The table below precedes it.

Failed slow calls and the slowest successful one, on real processes, in runs of 60 s. The timeout is 30 s unless stated.

| Load | First fix | Deadline of 8 s |
| --- | --- | --- |
| 10 x 0.3 s, timeout 10 s | 0, 7.6 s | 0, 4.9 s |
| 12 x 0.35 s | 0, 26.3 s | 0, 6.3 s |
| 24 x 0.15 s | 9, 29.4 s | 0, 6.7 s |
| 6 x 0.8 s and 60 fast threads | 0, 9.3 s | 0, 8.4 s |
| The same, second run (40 s) | 0, 9.6 s | 0, 7.6 s |
| 6 x 1.5 s and 60 fast threads | 0, 15.9 s | 0, 20.7 s |
| The same, second run | 0, 14.6 s | 0, 14.4 s |
| 12 x 0.8 s and 60 fast threads | 7, 28.2 s | 2, 20.1 s |
| The same, second run | 10, 10.1 s | 1, 29.3 s |

No fast call failed. With either fix, the slowest took 24 to 26 s in the first runs, when twelve clusters shared a busy machine,
and 0.9 to 9.2 s in the second runs, with two or four clusters.

**Present tests.** 263d1d42 [orders contended runs by age](../wound-wait.md). `HotKeyTest.CooldownsStarveNoneOfTenSlowFunctions`,
`CooldownsStarveNoneOf24SlowFunctions`, `ManySlowFunctionsAllCommit`.
