# What limits a leader with four cores

## Problem

46 machines saturated at 175,000 commits/s with 32570ad, at 155,000 with f87658e and at 134,000 with f6326bd, each on other hosts and with another offered rate.
A commit waited longest in its node's queue, and the leader's thread averaged 0.55 cores. We suspected the credits, and then BBR.

## Measurement

Every machine sampled its threads, sockets and stacks for 4 s in the middle of two runs of f30419a5, with cached sessions. The table has the leader's machine, which also ran an engine.

| Offered; committed, per second | 140,000; 130,000 | 230,000; 115,000 |
| --- | --- | --- |
| The `lease` thread: running; waiting for a CPU | 63%; **31%** | 75%; **23%** |
| Its time in reservation lookups; in conflict checks | 19%; 14% | 27%; 19% |
| Cores of `peer-io`; the network tunnel; the engine and its node | 0.43; 0.82; 0.37 | 0.42; 0.80; 0.35 |
| Cores taken by the host | 0.85 | 0.45 |
| MB/s received; sent | 61; **155** | 64; 74 |
| Packets/s, both directions | 15,000 | 16,000 |

**The limit is the `lease` thread, which was runnable 94 to 98% of the time.** The earlier average included idle periods, and omitted the wait for a CPU. Exhausted credits were only the symptom.
Two of the thread's costs grow with the backlog, so more offered load gave fewer commits. That can explain the falling series without a regression, and one machine shows none.
32570ad has not run on the same separate machines, so a regression there is not excluded.

## Changes

| Change | Reason | Its own gain |
| --- | --- | --- |
| A [filter for old snapshots](write-filter.md) | The conflict checks above | 10.3 to 1.7 µs for an old snapshot |
| `OverlapFilter` before the reserved ranges, and a hash table of held sessions | While any reservation existed, each write searched a tree | The tree search fell from 6% of the thread to about 1%, and all lookups from 9.7% to 7.3%. These are two profiles on one machine with different node counts, before the hash table |
| `nice(-10)` for the `lease` thread, where permitted | It waited although 0.6 to 0.9 cores were idle | Not measured; at most the waiting time above |
| The [relay](leader-link.md) starts at 32 MB/s instead of 48 | With three copies the machine saturated at about the threshold, with 2 to 4 MB queued for each member | Not measured |
| A source's backoff doubles only if it fails within 150 ms of its return, not 1 s | The leader sent about two copies on average. These hosts stall every few seconds, which probably kept the sources in backoff | Not measured |
| One batch per round trip from 54 active nodes on; a batch interval of up to 40 ms instead of 10; broadcasts slow down with the node count | A batch took 2.6 packets, at about 50 µs each in the tunnel. 200 nodes would have sent at least 20,000 batches/s | In the simulator, with 120 nodes and a round trip of 24 ms to the log: 5.9 to 3.2 packets for each node and round trip. The median rose from 40 to 47 ms |

`tillerkv chaos` checked them with 50,000 actions/s offered and a conflict memory of 64 MiB, which starts the filter early, and with 60 nodes at 30,000.

## Compiler, allocator and TCP settings

One idle 32-core machine, 12 nodes, 300,000 actors and 8,192 actions in flight, in thousands of commits/s. There were three alternating runs of 4 s, not verified.
Each row after the second changes only what it names. In all of them the leader's thread was about 95% busy.

| Build | Stateless | Cached sessions | Leader's thread, stateless, µs |
| --- | --- | --- | --- |
| 32570ad | 294; 289; 299 | 240; 247; 234 | 3.2 to 3.3 |
| f30419a5 with both filters | 323; 315; 288 | 265; 248; 254 | 3.0 to 3.3 |
| `MALLOC_CONF=thp:always` | 292; 315; 302 | 256; 274; 266 | 3.0 to 3.1 |
| Reno instead of BBR | 319; 317; 289 | 258; 257; 252 | 3.0 to 3.3 |
| ThinLTO | 302; 333; 306 | 249; 257; 263 | 2.8 to 3.2 |
| **ThinLTO and profile-guided optimization** | 353; 373; 367 | 299; 301; 303 | 2.4 to 2.6 |

Only the last was kept, as `scripts/build_optimized.sh`. A profile in the repository would become stale with each edit, and training in every build would triple its time.

## Not built

- **Batches as one buffer.** Nodes already forward commits unparsed, and a batch already shares its packets. Framing is about a fifth of `peer-io`, or 4% of the leader's machine.
- **Fixed-size descriptors.** Receiving and prefetching a request is under 10% of the leader's thread. The rest is mostly cache misses in client rows and the conflict index.
- **Partitioned apply and fewer disk bytes.** An apply thread averaged at most 0.35 cores on the separate machines, and 0.7 at one machine's peak. It is the next limit, near 400,000/s.

## What remains

The leader's machine spent about 20 µs on each commit: 5 to 6.5 in the `lease` thread, 3.5 in `peer-io`, 6.5 in the tunnel, 3 for its engine, and the rest in the kernel.
At 300,000 commits/s that is six cores, so four cannot reach that rate even if decisions cost nothing. We estimate 185,000 for them. More needs a larger machine for the leader,
or values that reach the log without passing through it. 500,000 on one machine needs 2 µs in the `lease` thread, and so client rows on other threads.
