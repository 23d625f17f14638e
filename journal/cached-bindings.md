# Cached sessions in Python and Node.js

## Problem

The order, the cache and the retries of a cached session exist once, on the C++ client's thread. A binding awaits three steps for
each call: its turn, each read, and its end. None of the first two needs a message, yet each cost two thread wake-ups and a round of
the language's event loop. `python3 -m bench.actors` showed it: one actor made 12,000 to 16,000 commits/s in C++, and about 3,300 in
asyncio and Node.js.

## Options

Commits/s on an otherwise idle 32-vCPU AMD EPYC VM, with 3 nodes and 3 table servers. Median and range of three runs of 1 s. The first
two rows alternated on one binary; the third is from another VM of that type.

| Design | One actor, asyncio | One actor, Node.js | 500 actors, asyncio | 500 actors, Node.js |
| --- | --- | --- | --- | --- |
| Every step is posted to the client's thread | 3,353 (2,153 to 3,733) | 2,980 (2,866 to 3,965) | 18,637 (12,944 to 19,554) | 17,585 (13,409 to 24,030) |
| The caller acquires the idle loop (d70e934) | 6,570 (5,894 to 7,279) | 7,426 (6,945 to 7,878) | 13,659 (13,008 to 17,788) | 14,388 (12,065 to 18,200) |
| The same, with batched output (57b526d) | 7,087 (6,266 to 8,252) | 7,467 (6,855 to 8,139) | 17,416 (16,806 to 18,754) | 18,002 (15,274 to 19,300) |

**A queue and a cache in each binding** was not built. It would repeat the rules of order and of the overlay in two more languages.

**The caller acquires the loop** (chosen). The loop's thread releases a mutex while it blocks in `epoll_wait`. A caller that gets the
mutex runs the posted tasks, which keeps its calls in order, and then its own step. Otherwise it posts the step as before. It is off
for C++ programs, whose callbacks expect one thread. Servers pay one uncontended lock for each blocking wait.

**Wrong guess:** that this would help many actors too. It made them slower. Posted steps had shared wake-ups and socket writes,
and now each commit woke the client's thread, which then held the mutex during the caller's next step. So output that follows other
output within 300 µs now sets an alarm instead of waking the thread. A single call is still sent at once. That returns many actors to the
rate of the first design, within the noise, and no further.

**Reporting a timeout while the function runs** needs a fourth operation for each call. asyncio and Node.js create it only for a
function that is still running after a shared 10 ms timer. Its gain was not measured by itself.

## Late notifications

A temporary patch delayed each `SubscriptionReply` in the client by 200 ms. With `--cached-sessions`, 2,000,000 actors and 60,000/s for 15 s
on one VM, the abort ratio rose from 0.024% to 0.25% (one run each). `ArcadeTest` keeps a scaled version in the simulator.

## Left

- The aim of 25,000 commits/s is missed. With 500 actors, asyncio and Node.js made 19,000 to 26,000 without a cache, and 9 to 33% fewer with
  one. The likely cause is that the language's one thread now also does the C++ client's work.
- Blocking Python's `submit` reaches about 2,400 commits/s for one actor. Each call passes from the completion thread to a function
  thread and back, under the GIL.
- Sessions that open one after another took 5 ms each with a cache, and 1 ms without. Concurrent openings share that wait.
