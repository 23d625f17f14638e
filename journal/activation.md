# Opening sessions without delaying commits

## Problem

With cached sessions, the stall after a leader's pause was 104 ms, against 18 ms without sessions. Traces showed two causes. The load generator started 8,192 openings in one
iteration of its loop, which blocked that thread for 96 ms. On the node, those openings then held the credits and the queue of commits for 50 to 100 ms.

In trials, a separate queue on the node gained nothing alone, and took the stall from 54 to 33 ms once the first cause was gone. Starting fewer openings at a time gave 42 ms alone.
Pacing `open_session` inside the library left 39 to 109 ms, because the caller's own loop still blocked.

## Decision

The caller needs one call for many sessions, so that the library can choose when each starts.

- `open_sessions` starts 256 openings each millisecond, and keeps a window of at most 2,048 in progress until their caches are loaded. An `open_session` therefore never waits behind more ranges than that.
- A node has separate queues and credits for `open_session`, and for `open_sessions` together with the acknowledgements of sessions.
- The leader decides 64 of them whenever no commit waits, and otherwise after every 256 commits. While commits arrive, it fills a batch with at most 256.

Each opening is still a request of its own; a batch shares only the packet. One request for many client IDs would save the work for each message, and was not built.

## The burst of a takeover

With 40 engines on one 32-vCPU machine, 2,000,000 actors and 60,000 commits/s, the survivors needed over 1.6 s to recover. We sampled their latencies and each server thread's CPU time every 100 ms.
The election was no cause: the successor served 15 to 19 ms after a pause, and 8 to 11 ms after a kill. The harm began at the lease's end, when 39 engines each started their whole share.
The window limits one client, so all 50,000 claims and cache loads were queued at once.

Each row is one run, with a pause, a kill and a pause. Times are in ms. The latencies are the survivors', in the worst 100 ms of each takeover.

| Initial window of all clients | Latency target | Claims in a batch | Stall | Median latency | Maximum latency | Takeover |
| --- | --- | --- | --- | --- | --- | --- |
| 2,048 for each, fixed | | 1,024 | 90, 25, 69 | 69, 19, 70 | 386, 353, 258 | 1,253, 950, 1,268 |
| 2,048 | 1.5x | 1,024 | 27, 40, 30 | 24, 31, 36 | 127, 187, 286 | 1,084, 1,293, 1,365 |
| 2,048 | 1.5x | 128 | 25, 33, 28 | 17, 16, 16 | 64, 104, 156 | 1,224, 1,296, 1,345 |
| 1,024 | 1.25x | 128 | 19, 28, 34 | 10, 13, 17 | 87, 60, 85 | 1,286, 1,466, 2,415 |
| 4,096 | 2x | 128 | 19, 20, 25 | 11, 10, 12 | 66, 56, 406 | 1,083, 1,081, 1,305 |

The adaptive window alone removed the long stalls, and small batches then halved the median latency. Neither shortens the takeover. We chose an initial window of 2,048, divided by
the node count, and a target of twice the lowest latency of a round. A lower target takes noise for a queue. The limit of a batch later became 256, because we suspected that 128 in each of four
batches in flight bounded the claims at the observed 80,000/s. Takeovers then took 1,123 to 1,571 ms instead of 1,246 to 1,390, which is within the noise.

## A larger window, and a later preload

Commit 87988d3f ran on an idle 32-vCPU VM with the same load, and with three constants changed between faults. Each figure is one pause or kill of the leader, in ms.

| Minimum window of all clients | Claims in a batch | Preload delay | Takeover, median engine | Takeover, worst engine | Recovery of the other actors, worst engine |
| --- | --- | --- | --- | --- | --- |
| 4,096 (unchanged) | 256 | 500 | 1,021, 951 | 1,049, 1,000 | 2,000, 1,700 |
| 4,096 | 256 | 2,000 | 983, 1,045, 1,173 | 1,039, 1,139, 1,283 | None, 1,100, 1,300 |
| 16,384 | 256 | 2,000 | 854, 971 | 944, 1,188 | 1,800, 1,400 |
| 16,384 | 1,024 | 2,000 | 943, 823, 830 | 1,113, 1,066, 942 | 1,700, 1,100, 2,000 |

- The lease's end is known after 540 to 610 ms. The median engine's other actors recover within about 300 ms of its last claim, so the claims determine both figures.
- A later preload gains nothing. The larger window gains the median engine about 170 ms, but the worst engine, which defines the takeover, nothing beyond the noise.
- After the leader and both standbys were killed, once each, the last row took 2,271 ms for 150,000 actors, and the first 3,126 ms. But 34 of 40 engines then did not recover within 5 s,
  against a worst recovery of 3.5 s. The lease's end was known after 690 ms.
- Between 4 and 7 cores stay idle during the claims. The engines take about 8 and the nodes' `node` threads 6, with or without claims. The largest increase is in the shards' read threads, from 1 to about 2.4 cores.

The constants are unchanged. Counting every request of a node as its heartbeat would end a lease about 50 ms sooner, and was rejected by inspection: while a backlog drains slowly,
requests keep arriving although the renewals between them are more than a TTL apart, so a healthy lease could end.

## Other changes

| Change | Where | Gain |
| --- | --- | --- |
| A client that has never committed starts with the full window | Library | Opening 2,000,000 sessions took 5.1 s in one run, as before the adaptive window, and 6.4 to 11.3 s with the small one |
| `open_sessions` instead of 8,192 calls of `open_session`, without `--owner-leases` | Load generator | A stall of 18 to 19 ms after a pause, against about 100. Measured only together with the library's changes |
| An engine that resumes checks its lease before it runs the arrivals that it missed | Load generator | It had sent 1.5 s of actions at once, which others had already run. Not measured alone; all rows above include it |

## What failed

- We guessed that the new standby's preload, which starts 500 ms after a failover, disturbed the takeover. The samples pointed to the claims instead.
- A flat hash table for a client's sessions, about 8% of its CPU time while they open, does not link into the language modules: Debian's static Abseil is not position-independent.
- Opening 2,000,000 sessions in 2 s is out of reach of one change. It keeps about 22 cores busy for 5 s. The client takes a quarter of that and the nodes a fifth; the leader with its standbys, the reads and the apply threads take an eighth each.
  The leader's thread and each apply thread are nearly saturated at 400,000/s. A claim writes three rows, of which the generation row could be derived.
- Two runs with 10,000,000 actors on 36 engines gave no result. In the first, the sessions were open only 85 s after the engines' start, and the second exceeded its limit of 320 s.
