# Starvation on a hot key

The order and the limits described here were later replaced by [an order by age](wound-wait.md).

## Problem

With optimistic validation, an attempt commits only if nobody writes its keys while it runs. A process that waited 10 ms
between its read and its commit never won against two fast processes: its one commit came when they stopped. The client's
queue per hot key orders only the calls of one `Database`.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| More backoff | The winners see no conflict, so nothing slows them. |
| Reject the other writers in favour of an old transaction | Reports conflicts that did not happen, and `add` and blind writes must never conflict. |
| Lock before reading | Costs a round trip, and the keys are unknown until the function runs. |
| Delay the other writers in the leader (7402928) | Equivalent to a slow network, so it needs no safety argument and no durable state. |

## Design

From its third attempt, a `run` sends a random token and a duration: twice the attempt's time plus 100 ms. If that attempt
conflicts, the leader reserves the conflicting range. The rejection is released with its batch, so the next snapshot
includes every write that was decided before the reservation. The next request with the token ends it.

- Held commits without a token are released first, so a blind write does not queue behind further reservations of that
  key. The others follow in arrival order: the first one conflicts and reserves, which makes a FIFO queue.
- An owner is never held, so there is no deadlock. If it conflicts on another range, it adds that one, up to four.
- Held commits use their node's credits. At most 256 commits and 1 MiB are held, each for about 2 s at most
  ([8 s for a slow function](bugs/cooldown-starves-slow-calls.md)). A commit
  beyond that passes, and ends the reservation if it succeeds.
- The owner skips its client's backoff and hot-key queue. The head of that queue may be held by its reservation.
- Without a reservation, a commit costs the leader three tests of a field.

## Measurements

`python3 -m bench.operations --groups hot_keys`, C++, three alternating runs of 1.5 s, on a loaded 32-core machine under
`chrt -r 1`, with data on tmpfs.

| | Before | After |
| --- | --- | --- |
| Slow process: latency | 1,515 to 1,521 ms, the whole run | 44 ms; worst 46 |
| Two fast processes beside it: commits/s | about 1,780 | about 1,150 |
| Their p99 | 16 to 19 ms | 14 ms |
| 4 processes of 16 callers: commits/s | about 1,630 | about 1,390 |
| Commits/s of one such process | 306 to 531 | 333 to 364 |
| Their p99 | 112 to 166 ms | 57 to 105 ms |
| Unrelated commits beside the slow process: p99 | 0.60 to 0.65 ms | 0.61 to 0.65 ms |

Fairness costs throughput on the hot key: the slow process holds it for a quarter of the time, and 4 equal processes lose
15%.

## The first row of a range

80 buyers in 8 processes each ran `get_range(limit=1)` and cleared that row. Neither mechanism applied. The client's queues knew only
point reads. The leader reserved the conflicting range, which ends at the row that the winner had just removed, so it never contained
the next write.

| Option | Assessment |
| --- | --- |
| Reserve the whole requested range | Needs a second list in the request, and delays the producers that append to a queue |
| Hold a commit that scans through a reserved range and writes to what it scanned | Chosen. Works in both directions; appends and mere readers pass |
| Also queue a client's runs by the bound at which their scan starts | Chosen. Keeps the waiting commits below 256 |

Python threads, 8 s, a timeout of 5 s, one run each at a load average of 35 to 80:

| Buyers | Design | Commits/s | Commits per buyer | Errors |
| --- | --- | --- | --- | --- |
| 80 | Before | 269 to 277 (two runs) | 1 to 111 | 49 to 53 |
| 80 | Leader's rule | 306 | 30 to 32 | 0 |
| 80 | Both | 277 | 27 to 30 | 0 |
| 320 | Before | 184 | 1 to 53 | 168 |
| 320 | Leader's rule | 196 | 0 to 21 | 177 |
| 320 | Both | 248 | 6 to 7 | 0 |

The leader compares only the first 256 reads of a commit, and a limited number of its writes, with the reservations, which bounds the cost of a large one.

## Sweep of mixed loads

99 loads ran for 60 simulated seconds each in `HotKeyLoadFixture`: 1 to 40 slow clients, functions of 5 ms to 2.5 s, timeouts of 0.2 to
30 s, up to 300 fast callers, and both kinds of session. "7d41fee" is that release's `Reservations` and its limit of 400 ms in today's
code. Cells give the failed fast calls, then the slow calls that committed and that failed. Seed 1.

| Slow clients | Fast callers | 7d41fee | a08d667 | Now |
| --- | --- | --- | --- | --- |
| 6 x 80 ms | 300 | 1,412; 657, 0 | 1,412; 657, 0 | 0; 588, 0 |
| 10 x 0.3 s, timeout 2 s | 60 | 281; 15, 301 | 344; 21, 298 | 0; 161, 153 |
| 6 x 0.8 s, timeout 5 s | 60 | 0; 1, 65 | 290; 7, 73 | 0; 61, 25 |
| 10 x 1.5 s | 60 | 0; 10, 20 | 0; 39, 4 | 0; 40, 0 |
| 6 x 1.5 s, timeout 15 s | 60 | 0; 6, 24 | 0; 36, 0 | 0; 36, 1 |
| 3 x 1.5 s | 2, timeout 1 s | 0; 3, 6 | 50; 28, 0 | 0; 0, 6 |
| 1 x 0.8 s | 2, timeout 1 s | 0; 0, 2 | 0; 19, 0 | 0; 1, 2 |
| Loads with a failed fast call | | 14 | 20 | 2 |
| Loads with a failed slow call | | 65 | 22 | 23 |

Many of the loads exceed the key's capacity within their timeout. Three had no failure at a08d667, and have some now: the fifth and
[seventh](bugs/reservation-outlasts-writer-timeout.md) above, and functions of 150 ms with a timeout of 5 s behind three of 1.7 s
(6 of 147 calls; at a08d667 the slowest took 5.0 s). The two loads with failed fast calls have them under all three rules.

One hold deadline of 2 s for all commits was tried. Waiters then miss their turn while their function runs again: the slowest call of
6 x 1.5 s took 15.3 s instead of 12.5 s.

A tester, which is a model, measured another cost on real processes (model-labelled). Beside 30 clients with a function of 150 ms, four with
30 ms committed 384 times in 70 s, against 584 at a08d667, before 4e1f5a7: about 35% less. The slow ones committed 336 times, against 299.
A `run` on [several contended keys](bugs/run-on-several-hot-keys.md) also waits longer than at a08d667.

## Limits

A function that takes more than 1.8 s, more than 256 waiting writers, more than four contended ranges beyond its first 256 reads, and
`begin`/`commit` without `run` can still starve. A reserved scan delays every writer of its range for up to 2 s, and
again for each of up to three renewals.
