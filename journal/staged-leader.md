# A faster thread for decisions

## Problem

One thread decides every commit. It took 3.8 to 4.8 µs for each in a cluster on one machine, which ends near 250,000 commits/s, and
the target is 300,000. [An earlier attempt](leader-thread.md) found no function above 7%. A prototype outside the product decided
from fixed-size descriptors in 0.23 to 0.33 µs, with other threads for decoding, encoding and the history. It had no reservations,
queues, cleared ranges, versionstamps, cache misses or rollback.

**The goals were 1 µs in a cluster and 1,500,000 commits/s in the benchmark. Both are missed: 3.0 µs and about 820,000.**

## Design

| Thread | Work |
| --- | --- |
| `peer-io` | Decodes and validates. Hashes the client ID, each read and each written key, and estimates the work. Frees the request blocks |
| `lease` | Moves a handle of under 100 bytes through its queues. `Resolver::try_commit_plainly` decides the common commit from the hashes and a `SteadyRow`. It still copies the entry and sends the record |
| `index` | Sorts and merges, and now also fills the write filter |

The plain path only ever says "commit". In any other case it changes nothing, and `decide_request` decides as before. So there is one
resolver, and conflicts, duplicates, cleared ranges, versionstamps, cache misses and rollback keep their code.

The prototype added a write window in front of the conflict index, and gave that index to a history thread. A request that the window
could not answer would have had to wait for that thread. The index's ring already is such a window, so it now takes the hashes instead.
The filter publishes the ring position up to which it is complete, and a check searches the ring from there. No check waits, and an
old snapshot uses the same structures as before. The deciding thread adds a segment to the filter itself if 32 are waiting.

A standby decodes a record's keys directly, four commits ahead of their insertion, instead of converting the whole record.

## Equivalence

`DecisionEquivalenceTest` runs 20,000 seeded requests for each of 6 seeds on two resolvers that replace each other. It has sessions, leases,
pipelines, duplicates, overflow rows, deletions, cleared ranges, versionstamps, cache misses, reservations and rollbacks. Replies and
log bytes must be equal with and without hashes, and their digest must equal a constant. The constants come from running the same test on
fe031acd, whose resolver is that of 0.4.0. They matched at the first attempt. The conflict index's oracle test covers a lagging filter, and fails
if the lag is ignored. `SteadyRowTest` compares rows with `ClientRecord`.

## Measurements

All are from a 32-core AMD EPYC VM that ran nothing else, in two series of three alternating runs. Other tenants of the host delayed the
CPUs in the first two runs of the second series. The cluster is that of
`python3 -m bench.leader_profile --cluster "--nodes 8" --actors 300000 --duration 10 --cached-sessions --concurrency 4096 --threads 10` on tmpfs,
without verification. "After" is 97b2c0a1 and be199bd0, which also contain batch frames and other changes, so the rates are not this work's gain alone.

| | 0.4.0 | After |
| --- | --- | --- |
| `lease` thread, ns for each commit, first series | 4,773; 3,930; 3,880 | 3,231; 3,280; 3,031 |
| Second series | 4,390; 4,247; 3,806 | 3,319; 3,245; 2,945 |
| Thousands of commits/s, first series | 197; 245; 253 | 275; 254; 291 |
| Second series | 210; 224; 258 | 214; 203; 298 |
| A standby's `lease` thread, first series | 1,532; 1,387; 1,384 | 1,056; 1,101; 1,020 |
| `peer-io` threads, first series | 4,957; 4,174; 4,150 | 4,268; 4,677; 4,199 |
| Median at 2,000 commits/s, ms, verified | 1.28; 1.15; 0.96 | 1.12; 0.96; 1.11 |
| Its p99 | 3.7; 3.4; 3.3 | 3.4; 2.8; 3.1 |

Where the thread's time goes, in ns, from the last run of the first series:

| Part | 0.4.0 | After |
| --- | --- | --- |
| Conflict index: checks, insertions, prefetches, segments and filter | 805 | 481 |
| Client cache | 527 | 411 |
| Queues and request prefetches | 578 | 509 |
| Kernel | 351 | 518 |
| Log entries; record and log writer | 286; 170 | 256; 214 |
| Reservations | 329 | 178 |
| Row codec; decision | 318; 266 | 126; 134 |
| Other | 251 | 204 |

The kernel's part grew because the batches are half as large.

`leader_pipeline_benchmark` now has the traffic of actor hosts, with 50,000 client IDs and about 2,400 reservations a second. Its credits are a
fixed window of 8,000 requests, and the leader has five threads. The first series gave 839,000, 804,000 and 823,000 commits/s.
Each row below changes one thing in be199bd0. The figures are ns of the `lease` thread, and only the third run was undisturbed.

| Variant | Benchmark | Cluster |
| --- | --- | --- |
| Unchanged | 1,683; 1,439; 1,194 | 3,319; 3,245; 2,945 |
| Without the plain path | 1,535; 1,619; 1,348 | |
| With the filter on the `lease` thread | 1,573; 1,612; 1,248 | |
| Without encoding values and client rows at all | 1,250; 1,078; 1,045 | |
| Without the write thread | | 3,363; 2,827; 2,985 |
| With ThinLTO, which the build does not use | 1,246; 1,210; 1,074 | 2,755; 2,575; 2,787 |

On a shared machine with a load average of 25 to 50, the same traffic took 2,417 and 2,140 ns before the hashes and the handle (43d0be5f), 2,047 and 1,902 with
them (d0bfe8fd), and 1,437 in one run with the plain path (824d5426).

The failover stall was measured only at low load, on a shared machine with a load average near 100: 5 nodes, 3,000 commits/s, three alternating runs of three kills.
The medians were 64, 42 and 102 ms for 0.4.0, and 57, 39 and 28 ms for f9d4e914.

### The peak for 60 s

These runs compare 0.4.0 with db2c88c5, and so include every change of the release. They alternated on an otherwise idle 32-core VM with one ext4 disk, and all were verified.
The host delayed the CPUs in the second run of 0.4.0 and the first of db2c88c5. Each cluster was new, with 2,000,000 actors. The commands are
`python3 -m bench.throughput --threads 12 --cluster "--nodes 8" --steps concurrency:8192:60 --cached-sessions`, and for the last two rows
`python3 -m bench.throughput --cluster "--nodes 3" --actors 20000 --steps rate:2000:8`.

| | 0.4.0 | db2c88c5 | Goal |
| --- | --- | --- | --- |
| Commits/s | 187,300; 184,300; 195,800 | 222,200; 217,600; 207,900 | 1.3 times; the medians give 1.16 |
| Server CPU for each commit, µs | 71.1; 61.6; 59.9 | 61.5; 59.9; 58.6 | 30 |
| Client CPU for each commit, µs | 39.1; 38.8; 36.4 | 38.7; 36.0; 35.8 | 20 |
| Median latency at the peak, ms | 33; 35; 31 | 29; 26; 25 | |
| Its p99 | 203; 159; 211 | 158; 182; 214 | |
| Median of 3 nodes at 2,000 commits/s, ms | 1.52; 1.89; 1.47 | 1.43; 1.35; 1.40 | No higher |
| Its p99 | 2.7; 5.1; 4.5 | 2.7; 3.7; 4.3 | No higher |

**The goals for the rate and for CPU time are missed.** The peak on tmpfs was not measured for 60 s.

## What failed, and wrong guesses

- **Hashes from the I/O threads would remove most of the time.** They gained 13%. The profile stayed flat, with about 100 functions and, by a count, 60 cache lines for each commit.
- **A thread for the log's sends** (738d5180, since removed) failed [a second time](leader-thread.md#what-failed-and-wrong-guesses). It took 320 ns, and saved this thread about 80.
  It was not measured on separate machines.
- **An encoder thread was not built.** Omitting its work altogether gains 12% in the undisturbed run, and 25% in the others. It would add two hand-overs to each batch, and
  appends would have to be ordered with changes of the topology. In the prototype it gained more because it also sent the record.
- **A partial client row was not built.** By its format, a pooled client's row has about 41 of a commit's 385 logged bytes, and about half of them are constant.
  Omitting those would make every shard replica read the row before it writes it.

## What stands in the way

The kernel, the record and the entries alone take 1 µs, so that goal needs the log writer on a thread of its own. `Administration` and `FencedLog` are called synchronously
between decisions, and would have to become messages. ThinLTO is the cheapest next step, at 5 to 20%. The apply thread took 2.6 to 3.1 µs for each commit
in the same runs, so on one machine a faster leader alone gains little.
