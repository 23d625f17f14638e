# Retry storm and overload

## Problem

After a long election every node holds a backlog. If the nodes send all of it at once, and again on a timer, the new leader
spends its time on copies and loses its lease.

Goals: the first commit within 50 ms of the lease, a drain at 90% of peak throughput, at most 1.1 copies per commit, bounded
memory, and 90% of peak goodput when twice the peak is offered.

## Method

`python3 -m bench.scenarios --threads 8 --steps peak:10 storm:8 overload:60`: 40 nodes, 2,000,000 actors, 60,000 actions/s.
The servers and the load generator share one 32-core virtual machine. The leader is killed while two of three table servers
are paused for 10 s; the third serves reads. The backlog is 600,000 actions.

- Peak is a closed loop of 8,192 actions for 6 to 30 s; other concurrencies were not tried. Six runs gave 155,000 to 190,000
  commits/s, with a median of 185,000.
- The time to the first commit is measured at the client and rounded up to the timeline's 10 ms step.
- Copies are the leader's requests divided by commit attempts, so a retry after a conflict is no copy.
- The drain rate covers the time until 90% of the backlog has committed, at most 8 s (12 s for A and B).

| Design | Commit |
| --- | --- |
| A. No credits, no delayed starts, a resend every 100 ms | cc3bac4 with `TILLERKV_RESEND_TIMERS=1` |
| B. Credits; starts wait at twice the credits, or 8,192 commits during an election | cc3bac4 |
| C. B with the four changes below | 31ea22a |
| D. C, but starts wait at the credits (chosen) | Measured as a one-line change to 31ea22a |

## Storm

Thousands of commits per second after the lease:

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 2 | 1 | 1 | 0 | 6 | 2 | 8 | 8 |
| B | 82 | 60 | 56 | 37 | 49 | 96 | 95 | 90 |
| C, median run | 41 | 118 | 93 | 122 | 177 | 153 | 141 | 165 |
| D | 70 | 134 | 101 | 143 | 186 | 156 | 183 | 103 |

| | A | B | C, three runs | D |
| --- | --- | --- | --- | --- |
| Commits held by the median node | 10,323 | 8,192 | 2,048 | 2,048 |
| Lease to first commit, ms | 42 | 90 | 38, 48, 73 | 54 |
| Drain, commits/s | 5,000 | 84,000 | 122,000, 126,000, 133,000 | 138,000 |
| Share of the median peak | 3% | 45% | 66 to 72% | 75% |
| Copies | 20.6 | 1.01 | 1.00 to 1.02 | 1.01 |
| Elections | 69 | 1 | 1 | 1 |
| Peak memory of the median and the largest node, MiB | 1,473; 1,951 | 30; 497 | 25; 391 to 499 | 26; 482 |
| Client errors; abandoned actions | 747,359; 627,172 | 0; 0 | 0; 0 | 0; 0 |

A, B and D ran once. One run of C verified the data; the others skipped verification to save time.

## Twice the peak

| | Duration | Goodput, commits/s | Share of the preceding peak | Abort ratio |
| --- | --- | --- | --- | --- |
| A | 15 s | The run did not end before the harness's timeout | | |
| B | 20 s | 144,000 | 79% | 3.4% |
| C | 60 s | 136,000 (114,000 to 149,000 per 5 s) | 76% | 1.8% |
| C | 20 s | 133,000 | 86%, of the lowest peak | 1.9% |
| D | 20 s | 150,000 | 80% | 1.0% |

No node exceeded 500 MiB. Each run abandoned the excess arrivals, and reported 140,000 to 160,000 client errors, probably the
actions that were in flight at its drain deadline. A last check of D with 6 nodes and 200,000 actors, on a shared machine, verified
the data but reached only 70% of its peak, with 9.5% aborts.

## Why B drained slowly

The first guess was that released transactions flooded the shard replicas. At 24 nodes that did happen (reads took 229 ms),
but only after the slow phase. In that phase the shard replicas were idle and the leader's thread was saturated at about 15 µs
per commit, against 4 µs at peak. A held commit is expensive twice:

- Each concurrent commit needs its own generated client ID. A new one costs a store read, an entry in the loader's map and an
  insertion into the client cache (14% of the profile).
- Its snapshot is from the start of the outage. After about 100,000 commits that is older than the conflict index's ring, and
  each read searches the sorted runs.

A transaction that waits before its snapshot has neither cost. C makes four changes, which were measured only together:

1. A node holds 2,048 commits during an election, not 8,192. That covers 1.4 s at this load, and 40 nodes stay within the ring.
   The rest of the backlog waits as unstarted transactions.
2. Unanswered first reads count against the limit. Before, the node released its whole limit every millisecond until the first
   commits arrived. A read counts for about 250 ms at most, so an unavailable shard does not block the others.
3. A batch closes after 1,024 requests. Cache misses add no bytes, so the first batch had waited for all 16,384 requests.
4. The loader uses a hash map, not an ordered one.

## Later changes

With D, the drain (75%) and the goodput (80%) missed 90%. The first three seconds of the drain were the slow ones, because they hold 80,000
new client IDs. A preloaded client cache needs no store read for them, which raised the drain from 78% of the peak to between 82 and 90%
([client-cache.md](client-cache.md)).

On a slower VM at 837d762, one verified run drained at 104,900 commits/s, 65% of the peak that followed it, with a first commit after 48 ms
and 1.00 copies. The share therefore depends on the machine, and 90% is not reached reliably.

At cd11b73, twice the peak for 60 s gave 126,700 commits/s, between peaks of 142,600 before it and 130,900 after it: 89% and 97%. That was
one run, not verified. The peak falls as the data grows, so the earlier shares, all against the preceding peak, probably overstated the loss.
The generator shares the machine and queues millions of arrivals; its part in the rest was not isolated.

## Short timeouts

All runs above used timeouts of many seconds. With 1 s, goodput under overload fell to nearly zero, and stayed there.

The first guess was the queue of waiting transactions: first in, first out, it starts the ones that are about to expire. That is the
smallest of three causes. The status showed 65,000 requests in the leader's queue, four times the credits: a commit that expired at its
node returned its credit, although the leader still had it. And the credits themselves were more than a second of work.

| Change | Goodput without it: blind writes; one read and one write |
| --- | --- |
| A node predicts the duration of its backlog. It starts a transaction if that is a quarter of the timeout, and sends a commit if it is half of the remaining time | 0; 0 |
| A transaction that has waited for a quarter of its timeout yields to newer ones | 1,955; 1,574 |
| An expired commit keeps its credit until the leader answers, or for 10 s | 1,955; 2,269 |

These are commits/s in `overload_test`, in simulated time, with 6,000/s offered and a peak of 2,210. With all three it is 1,955 and 2,269.
The last change gains nothing in a steady overload, where the prediction prevents expiry. It
bounds the leader's queue in a stall, which no prediction foresees.

The prediction is Little's law on the node's own commits: mean latency divided by the mean number in flight. It needs no setting and no
clock shared with the leader. It is too high on an idle cluster, so a request that fails it waits, and is not refused at once: a burst corrects the
prediction within a few round trips. 256 requests are always allowed, so that commits held by a reservation do not block the others.

Not built: dropping expired requests in the leader, which leaves those that are about to expire; last in, first out, which starves
some callers of a closed loop; and refusing stale transactions early, because the client resends them and each refusal costs as much CPU as a read.

On real processes, all six servers shared one core of a machine with a load average of 80 to 95. Three alternating runs of 12 s, second half:

| Offered; timeout | Before | After |
| --- | --- | --- |
| 60,000/s; 1 s | 1,543; 540; 887 | 22,623; 21,467; 22,699 |
| 30,000/s; 30 s, as the peak | | 26,855; 25,823; 24,824 |

That is 83 to 91% of the peak; the same core also receives and refuses the excess. One run with 200 ms gave 18,122/s at 50,000/s
offered. One with 30 s gave only 16,161/s: the queue of 65,536 is then full, and each excess transaction is refused every 50 ms for 30 s.
