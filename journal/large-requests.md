# Large requests

## Problem

The only limit on a transaction was 10 MiB, and each stage handled a request in one step. At 05028c2:

- 100,000 read ranges under a 24-byte prefix, after 1,500 unrelated writes, blocked the lease thread for 1.6 to 2.1 s. The node resent
  the commit to each successor: 64 elections in 30 s. Each range walked a hash chain of 128 links and then the whole open segment.
- 250,000 `clear_range` calls outlasted the lease too.
- 5,000 overlapping `clear_range` calls over 200,000 unflushed rows delayed another client by 9 s. Each call visited every buffered
  key in its range, on every replica at once.

A leader that is to be suspected after tens of milliseconds of silence needs steps of a few milliseconds.

## Method

One large commit at a time on a local cluster of 3 nodes and 3 table servers, beside a client that commits every 5 ms. A preloaded
library logged each thread's CPU time between calls to `epoll_wait`; the longest is the *step*. The machine had 32 virtual cores and
**a load average of 7 to 95 from other work**, which inflates the delays far more than the steps.

## Options

Only the chosen ones were built.

| For | Option | Assessment |
| --- | --- | --- |
| Reads | Only a limit on their count | One narrow range costs 39 µs at an old snapshot, so 5 ms would allow 130 reads |
| | Hash longer prefixes | Fixes one key layout; old snapshots cost as much |
| | Check in steps, then again for the writes since | Does not converge: a pass over ranges costs the same for few writes |
| | Search on the index thread | The cleared ranges are mutable, and that thread's sorts would lag |
| | **Check in steps, and look up new writes among the reads** | Exact, and other commits continue |
| Writes | Sort them on an I/O thread and attach them as a run | Delays that thread's other nodes; a standby needs a second path; versionstamped keys are not known yet |
| | **A backlog, inserted in steps before the next decision** | One path for leader and standby. Later commits wait, but they wait behind the record in the log anyway |
| Shards | Remove repeated clears in the client | Many small transactions have the same cost |
| | **Examine a key once per write** | Amortized, for any division into transactions |

## Design

Steps are measured in estimated work, not by a clock, so the simulator runs them deterministically. A step is 0.5 ms, and a batch
closes after four, which also bounds many medium requests.

- **Reads.** The client sorts a list of more than 32, and nodes verify the order. The leader tries the ordinary check for one step.
  If that is not enough, `ReadCheck` takes the immutable runs above the snapshot. It scans a small run and looks its keys up among the
  reads, and searches a large one for each read. Each later write is looked up too, until the request is decided. Overlapping reads need
  no merging: each records which of the reads up to it ends last. Four checks alternate, and later requests of the same client ID wait.
- **Writes.** What exceeds a step is copied without its values into the backlog. `find_conflict` inserts the backlog first, so the
  answer is right even if a caller does not wait. It does not enforce the memory budget then, because that could raise the floor
  after the caller has compared it.
- **Replication.** A record above 1 MiB goes to one replica in each iteration of the loop. By itself, that took the step of ten 1 MB
  values from 23 to 56 ms to 6 to 23 ms.
- **Shards.** A write buffer keeps the union of its cleared ranges, and the keys that were written inside it since. A clear visits
  those keys, and the index only where the union has gaps.
- **Limits.** A commit becomes visible as a whole, so reads at later versions wait while a shard applies it. That time is bounded by counts:
  100,000 writes (0.15 to 1 µs each), of which 10,000 `clear_range` calls (1 to 2 µs) and 10,000 adds. 100,000 adds on flushed rows
  had delayed the other client by 490 ms, because each reads its row. 500,000 reads bound the validation on a node to about 15 ms.

## Results

Milliseconds; ranges are over all runs. The earlier build ran once.

| Commit | Leader's step before | After | Other client before | After |
| --- | --- | --- | --- | --- |
| 100,000 ranges, 1,500 newer writes | 1,593 | 2 to 9 | 9,885 | 4 to 40 |
| The same, 1,500,000 newer writes | 2,349 | 2 to 3 | 2,223 | 6 to 22 |
| 500,000 keys, 1,500,000 newer writes | Lost the lease | 4 to 5 | 300 | 11 to 27 |
| 5,000 overlapping clears | 6 | 2 | 9,337 | 6 to 15 |
| 10,000 disjoint clears | 12 | 1 to 9 | 14 | 9 to 89 |
| 100,000 empty values | 11 | 4 to 7 | 23 | 12 to 208 |
| 100,000 appended rows | 21 | 10 | 24 | 33 to 141 |
| 10 values of 1 MB | 39 | 6 to 23 | 46 | 74 to 164 |
| 100,000 values of 90 B | 65 | 17 to 25 | 139 | 99 to 207 |
| 500 clears with bounds of 10,000 bytes | 55 | 12 to 22 | 100 | 72 to 143 |

The earlier build ran at a load average of 10, and the upper figures of the new one at 80 to 95. A standby's step is 1 to 10 ms, and
up to 29 ms for 10 MiB.

## Wrong guesses

- **The conflict index is the cost of a large write.** With the backlog alone, 100,000 values of 90 B still took a step of 62 ms, against 65.
  The thread copied the 10 MB eight times, often into new pages: into the batch, the record, and a message and a socket buffer for each replica.
- **The check needs disjoint ranges.** Sorted ones suffice, so a conflict still names a range that the caller read.

## What remains

A commit of 10 MiB misses both goals. It takes steps of up to 25 ms, and delays others by about 100 ms, because each hop receives a
whole record before it passes it on, and a heartbeat waits behind it on the connection. Records in fragments, sent without copies, would
fix both; a lower size limit would too. [aging.md](aging.md) continues with adds on large values.

## Later: fewer copies

A message now borrows its records instead of copying them, for each replica and follower. A connection reads a large frame in place, into a
buffer of its final size, and no longer moves a half-written one. Three alternating runs of eight commits of ten 1 MB values, at a
load average of 15 to 25; the other client's longest transaction in ms:

| | First commit | Median of the other seven |
| --- | --- | --- |
| Before, with standbys that receive no values | 127; 131; 117 | 57; 59; 63 |
| After | 70; 98; 111 | 49; 60; 53 |

Before standbys lost their values, one run gave 137 and 78. The largest remaining cost is the kernel's zeroing of new pages for the shard's write
buffer: 14% of all samples, or about 28 ms per commit on each table server.

The first version freed a record before its message was serialized, because a refill drops each record when it is asked for the next.
The simulator's refill scenarios crashed at once; those records are copied.
