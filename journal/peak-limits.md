# What limits the peak on one machine

## Problem

The goal is 500,000 commits/s for 60 s. Runs of 15 s reached about 283,000 with the [leader's thread](leader-thread.md) 95% busy, so that thread seemed to be the only limit.
**That is wrong for longer runs.** The row stores fall behind within 30 s, and the leader throttles commits.

## Measurement

A 32-vCPU AMD EPYC VM ran 8 nodes, 3 table servers and `tillerkv bench --threads 12 --skip-verification` with 2,000,000 actors, on a new cluster each time.
Thread times are from `/proc/PID/task/*/schedstat`, and rates from `leader_commits_total` every 2 s. Each column is one run, in which the host took under one core.
The first three are of aa33399e. The last is from another VM, with the change below.

| | Stateless, 14 s | Stateless, 30 s | Cached, 24 s | Stateless on tmpfs, 30 s |
| --- | --- | --- | --- | --- |
| Actions in flight | 24,576 | 8,192 | 8,192 | 8,192 |
| Thousands of commits/s | 296 | 220 | 241 | 262 |
| The worst and best 2 s | 277; 314 | **82**; 329 | 180; 270 | 192; 344 |
| Throttle waits | 0 | 52 | 94 | 0 |
| The leader's thread: running + waiting for a CPU, % | **96 + 2** | 68 + 3 | **92 + 3** | 82 + 4 |
| The busiest apply thread | 76 + 9 | 65 + 7 | 73 + 9 | **82 + 10** |
| Idle cores | 7.5 | 10.9 | 6.9 | 6.4 |
| Disk writes, MB/s | 845 | 666 | 736 | 4 |

On the second VM, `dd bs=8M oflag=direct conv=fdatasync` wrote 21 consecutive files of 1 GiB: seven at 1.3 to 2.7 GB/s, seven at **413 to 521 MB/s**, and seven at 1.2 to 2.1 GB/s.
That averages about 920 MB/s.

## The limits

The ceilings are extrapolated linearly from those runs.

| Resource | Cost of a commit | Ceiling, commits/s | 500,000/s needs |
| --- | --- | --- | --- |
| The disk, shared by three logs and three row stores | 2.9 to 3.1 kB | About 305,000; 150,000 in its slow phase | 1.5 GB/s |
| The leader's thread | 3.2 µs stateless, 3.8 cached | 310,000; 260,000 | 2 µs |
| An apply thread | 2.6 to 3.1 µs | 320,000 to 390,000 | 2 µs |
| All 32 vCPUs, with the load generator | 82 to 101 µs | 315,000 to 390,000 | 64 µs |

Short runs reach over 90% of the lowest ceiling, and the run of 30 s reaches 72%. The stateless ceilings are within 30% of each other, and two of them are the machine's.
Descriptors for the leader's thread or a partitioned apply would therefore not reach the goal, and neither was built. The values are incompressible, and each is written at least six times.
Throttling disappears on tmpfs, which points to the disk. The disk's rate was not sampled during the throttled seconds themselves.

## One more change to the leader's thread (38ba446c)

In a profile with 500,000 actors, hash insertions into the conflict index took 4.6% of the leader's thread and 33% of the standbys' threads, which prefetched nothing for them.
Lookups in the write filter took 3.7%, and those of reservations 7.2%. The leader now prefetches the slots of written keys and the filter's blocks ahead of a decision, and a standby
the slots of each commit. A lookup in `OverlapFilter` reads from 2 KiB of bits instead of 64 KiB of counters.

**The comparison does not show a gain**, because the host's contention fell throughout it. These runs have 500,000 actors and last 7 s, in this order:

| | Before | After | Before | After | Before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Cores taken by the host, stateless | 15.5 | 12.6 | 8.4 | 5.4 | 3.0 | 0.0 |
| Stateless, thousands of commits/s | 90 | 134 | 171 | 206 | 222 | 307 |
| Cached | 80 | 124 | 160 | 181 | 207 | 270 |

In the last run the thread took 3.1 and 3.6 µs, against 3.0 to 3.3 and 3.7 to 3.8 in earlier runs on idle machines. Any gain is thus a few percent at most. The parts were not measured separately.
The simulation tests passed, and so did `tillerkv chaos --rate 40000 --players 20000 --node-arg=--conflict-memory-mib=64`.

## Against 32570ad

The stateless peak over 15 s, with `--threads 12 --cluster "--nodes 8" --steps concurrency:8192:15`, alternated on an idle 32-vCPU VM. Every run was verified.
Commit 32570ad made 232,000, 265,000 and 285,000 commits/s, and 116d0de2 made 246,000, 283,000 and 260,000. The difference is within the noise.
