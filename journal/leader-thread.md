# The thread that decides commits

## Problem

At peak the leader's `lease` thread was 95% busy, at 3.8 to 4.5 µs per commit, and limited the cluster to about 245,000 commits/s.
In its profile, system calls took 26%, moving and freeing protobuf messages about 12%, and sorting and merging the conflict index 8%
(20% in an earlier profile). Most of the rest waited for memory.

## Method

`leader_pipeline_benchmark` ran one thread that also parsed, with cached requests and without `CommitPipeline`. It could show neither
the cost nor the gain of other threads. It now runs the leader's real threads over loopback TCP: `lease`, `index` and three `peer-io`,
with six more that generate 4,096 requests in flight. Only the log is omitted. **Its figures are not comparable with the old ones**
(695,000 and 497,000 transactions/s): the unchanged leader reached 500,000 in it with 4,096 client IDs, on a loaded machine.

"Idle" figures are three alternating runs on a 32-core AMD EPYC VM that ran nothing else, in order. The host was contended during the
first. "Loaded" figures come from a machine with a load average of 25 to 50, where one binary varied by 2x; they are only indications.
Peak is `python3 -m bench.throughput --threads 8 --cluster "--nodes 8" --actors 200000 --steps concurrency:4096:12`.

## Result

On the idle machine. "After" is 136b771 without the write thread below; it also contains a few changes to reads and the log.

| | Before, 014ce2e | After |
| --- | --- | --- |
| Peak, commits/s | 226,700; 248,500; 253,600 | 274,300; 300,900; 308,200 |
| `lease` thread at peak, µs per commit | 4.2; 3.9; 3.8 | 3.0; 2.8; 2.8 |
| Median at 2,000/s, ms ("after" with the write thread) | 1.44; 1.28; 1.24 | 1.41; 1.27; 1.19 |

The benchmark on cee6a23, after 30 s at full speed, with 27 to 33 s of history in 816 to 967 MiB:

| Client IDs | Transactions/s; the goal is 1,000,000 |
| --- | --- |
| 4,096 | 985,000; 1,173,000; 1,081,000 |
| 2,000,000 | 992,000; 995,000; 988,000 |

## Each change by itself

The idle rows disable one change in 136b771. The figures are ns of the `lease` thread per transaction in the benchmark.

| Change | Client IDs | Without | With | Machine |
| --- | --- | --- | --- | --- |
| Sort and merge on the `index` thread (3be3623) | 4,096 | 1,210; 1,128; 1,120 | 1,020; 953; 842 | Idle |
| | 2,000,000 | 1,405; 1,363; 1,245 | 1,149; 1,021; 940 | Idle |
| Flat requests and replies (3137a26) | 4,096 | 1,693; 2,478 | 1,040; 2,215 | Loaded |
| Inline varints, rows encoded in place, hash tags in the ring, and one prefetch per stage and decision (05b5a4e) | 4,096 | 1,477 | 976 | Loaded |
| | 2,000,000 | 2,296 | 2,138 | Loaded |
| Prefetch the client cache in groups of 8 (136b771) | 2,000,000 | 3,239; 1,938 | 1,798; 1,186 | Loaded |
| All prefetching | 4,096 | 941; 888; 870 | 1,020; 953; 842 | Idle |
| | 2,000,000 | 1,566; 1,284; 1,245 | 1,149; 1,021; 940 | Idle |

**The `index` thread.** A job reads immutable runs, or a copy of a ring segment, and the owner polls an atomic flag for its output, so
the owner is never woken and never waits. If 8 segments are unsorted, or a level has twice its fan-in, the owner drops the job and does
the work itself, as it did before. Queued tasks hold weak references and are limited to 64, so a stalled thread retains no runs beyond
the job that it is in. Standbys gain the same.

**Flat requests.** A parsed request was seven allocations that one thread made and another read and freed. The I/O thread now copies
the bytes into a 14 KiB block, hashes the mutations, and frees the message while it is still in its cache. A request that is held out
of order takes its own copy, because otherwise each could retain a block. A successful reply is three fields without an allocation.

## What failed, and wrong guesses

- **A thread for the log's sends** (9f60114, since removed). After an iteration of at least 200 µs, the loop handed its socket writes
  to another thread, so low rates paid for no wake-up. That shortened the `lease` thread's time from 2.6 to 3.0 µs to 2.4 to 2.6 µs,
  and raised no peak. Reconsider it when that thread is again more than 90% busy; it is now about 85%.

  | Peak on the idle machine, thousands of commits/s | 136b771 | cee6a23 |
  | --- | --- | --- |
  | With the thread | 236; 287; 306 | 310; 294; 302 |
  | Without | 274; 301; 308 | 263; 304; 324 |

- **A prefetch does not stall.** With 2,000,000 client IDs, the function that only hashes an ID and prefetches took 29% of the thread.
  The likely cause is the page walk, which is nested in a virtual machine: eight such calls in a row brought it to 18% (loaded).
- **Prefetching always gains.** With 4,096 client IDs on an idle machine it gains nothing, or loses 8%.
- **Prefetching the batch's output buffer** was not kept: 1,390; 1,638; 1,368 ns against 1,258; 1,284; 2,054 (loaded).

## The attempt at 500,000 commits/s

**It was missed.** With 12 nodes, 12 client threads and 8,192 actions in flight, the idle machine commits about 300,000/s stateless and 250,000/s with cached sessions.
This thread is then 85 to 95% busy, and servers and clients together use about 23 of the 32 virtual CPUs. So a faster leader alone would stop near 400,000/s.

The guess was that sends and record building dominate the thread. With [one copy of each record](leader-link.md#one-copy), its stateless profile is:

| Part | Share |
| --- | --- |
| Decisions | 63% |
| Of those: conflict checks and index insertions; client rows and outcomes; prefetching; copying into the batch; reservations | 16%; about 15%; 6%; 5%; 4% |
| Sends and other system calls | 19% |
| Receiving requests, building the record and releasing replies | 8% |

No function has more than 7%, so neither descriptors nor a sending thread can halve it; neither was built. 132c90df removed what stood out: two clock reads and an atomic
decrement in each decision, a bytewise copy of the client row, and the standbys' cache misses on client rows. They were measured only together, in three alternating runs of 4 to 5 s with 500,000 actors, not verified:

| | Before | After |
| --- | --- | --- |
| Cached sessions, thousands of commits/s | 242; 233; 239 | 247; 241; 260 |
| This thread, µs per commit | 3.9; 4.1; 4.0 | 3.7; 3.8; 3.7 |
| The other `lease` threads, mostly the two standbys | 3.9; 4.1; 4.0 | 3.0; 3.0; 2.9 |
| Stateless, thousands of commits/s: no gain beyond the noise | 262; 292; 324 | 311; 302; 297 |

`MALLOC_CONF=thp:always` gained about 3%, and `background_thread:true,tcache_max:1048576` about 2%. Neither was kept, since their cost in memory was not measured.

## What remains

- In a cluster the thread takes nearly three times as long as in the benchmark. The work on client rows is independent between client IDs, so it could move to other threads.
- The client cache is in small pages. With `MALLOC_CONF=thp:always` and 2,000,000 IDs, one loaded run took 1,634 ns against 2,138.
- The nodes take 9 to 10 µs per commit. A third is in the kernel, and no function in user space has more than 5%.
