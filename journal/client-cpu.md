# Client CPU time of a cached commit

## Problem

At the peak of `arcade` with cached sessions, each of the load generator's threads was saturated at 36 µs for each commit. The goal
was 15 µs. No function had over 4.3% of the profile, and the leading ones were those that first touch an object. A commit meets cold
memory three times: the idle session at the call, about 25 objects of the call at its reply, and the session again when its writes
arrive from the subscription.

## Changes

| Commit | Change |
| --- | --- |
| b07be1b | A block of rows is one allocation with sorted entries of 16 bytes. A search is binary, and a write moves no other row. Before, a search decoded every key, and a write moved half of the values |
| afcfaf9 | A subscription's ID names its range's slot, which removes two hash tables. A range holds its first block and subscription inline. An update is handled in passes, each of which prefetches for the next. Equal ranges are shared |
| 00b3ec5 | Replies arrive nearly in request order, so each prefetches the objects and coroutine frames of the next call |
| cbc0ca6 | The load generator uses two coroutines fewer for each action. This is no gain of the library |

## Result

One idle 32-core AMD EPYC VM ran 3d8ac17 and these four changes alternately, with `perf` sampling both:
`python3 -m bench.throughput --threads 8 --cluster "--nodes 8" --actors 200000 --cached-sessions --steps concurrency:4096:8`.
Every run verified its data.

| | Before | After |
| --- | --- | --- |
| Client CPU for each commit, µs | 36.5; 38.0; 36.4 | 29.4; 31.8; 30.3 |
| Commits/s | 205,000; 205,000; 214,000 | 248,000; 230,000; 240,000 |
| p99, ms | 100; 68; 65 | 50; 55; 52 |
| Client bytes for each actor | 4,721; 4,704; 4,772 | 4,911; 4,802; 4,864 |
| Opening all sessions, ms | 369; 444; 379 | 426; 443; 458 |

The goal is missed, and opening is no cheaper. The changes were not timed separately: on a shared machine, one binary took 72 to 110 µs.
The reply prefetcher itself takes 4.4% of the profile, which is much of what it saves, so its own gain is doubtful.

A Python process had 16,000 sessions that cached one range, and wrote a row of it every 250 ms. It used 21 to 31 ms of CPU time in each
such interval before, and 2.3 to 3.3 ms after, which includes the write itself and the idle connections. The first write still took 28 ms,
because it queues a `written` event for each session. That cost returns whenever the application has read those events.

## Not built

| Option | Reason |
| --- | --- |
| Do not send a session its own values | Handling all updates was about 15% of the profile before the prefetching, which bounds the gain. A range would no longer hold one committed version by itself, on which shared ranges and cached snapshots rely. It would still save about 350 bytes of traffic for each commit |
| Shorter read lists | Reads are already [key deltas](commit-request-format.md), and values are most of a request |
| Matching on several threads | The three matching threads take 4.9 µs for each commit together, so by extrapolation each saturates near 600,000 commits/s |

## What remains

The profile is flat: `memcmp` has 4.4%, `memmove` 3.1%, and no other function but the prefetcher over 2%. Halving it needs fewer objects for each call, such as one
allocation for the call, its attempt, its pending commit and its futures, and a request that is encoded without a message object.
Transparent huge pages (`MALLOC_CONF=thp:always,metadata_thp:always`) gave 63 and 69 µs against 72 and 84 in two pairs of runs on the shared machine, and deserve a run on an idle one.

The bindings are as flat. In asyncio, 46% of a cached action is the interpreter, 22% the native module, 16% the kernel and 13% libc. In Node.js,
45% is the engine, 19% the addon, 19% libc and 14% the kernel.
