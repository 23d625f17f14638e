# Table server faults

## Problem

At 60,000 commits/s, a killed, paused or slow table server stalled commits for 50, 30 and 23 ms, against a goal of 20 ms.

All runs below used `bench.failover` on one machine whose CPUs and disk were shared with builds, at a load average of 40 to 70. Each is
one run of 2 to 4 faults, not alternated. They show where the time goes, but are not figures for the goal.

| Code | No fault | Killed | Paused | Slow |
| --- | --- | --- | --- | --- |
| 9446ae9 | | 87, 121, 154, 190 | 261, 272, 480, 719 | 115, 196, 535, 691 |
| Refill stream with a window of 8 MiB; follower changes | 17, 23 | 96, 123 | 93, 116 | |
| Plus the small window and 1 MiB reads; a busier machine | | 56, 111, 1,311 | 37, 72, 75 | 35, 64, 98 |
| 8b4d57f | 24, 30, 39 | 30, 34, 37 | 25, 30, 34 | 33, 43, 44 |

## Where the time went

**Wrong guess: the fault causes the stall.** In the timelines of the second row, the first 50 ms after a kill or a pause looked like
any others. Three of the four longest stalls began 1.53 s later, when the server returned.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A returning replica got 8 MiB at a time. The three servers share a disk of 120 to 400 MB/s, so the other two probably waited for its writes | The window for committed records starts at 512 KiB and doubles in about 0.5 s (3893d00) | The p99 of the 200 ms around the end of a pause fell from 46 and 248 ms to 28, 29 and 75 ms |
| A restart read each 64 MiB segment in one direct read | Reads of 1 MiB (cde19fd) | Not isolated from the window. The p99 around a restart fell from 107 and 95 ms to 17 and 37 ms, leaving out the fault with the stall of 1,311 ms |
| Under load every replica is suspect at times, and a paused one kept its old, low latency | Its silence counts as its latency (7e578da) | Not isolated. Before it, the p99 under a slow server reached 572 to 1,664 ms |
| A follower left a stalled source after 50 to 75 ms | About 15 ms for a remote source, if a read waits (3893d00) | Simulated, from the pause: 71 ms before, 24 to 28 ms after. None with three servers, which follow their own logs |
| Followers never returned, and only members had a preferred source | Each server has one, and returns after 2 s (3893d00) | Simulated: three followers on each member after two pauses |

The hedge delay of 6 ms was not changed. A restarted server gets no reads until it answers a probe at the newest version in time.
Its catch-up took 1.5 to 2.2 s and one core for applying, and one for compaction, while each of the other two used up to two cores for reads.

## Stalls of several seconds

Stalls of 3.5 to 6.8 s had followed a few table kills. They were not reproduced; the 1,311 ms above was not examined. The code has
three ways to them, and in the first two `status` listed no problem, so a test went on to its next fault:

| Way | Change |
| --- | --- |
| The previous fault's log replica still lags, and the next kill makes it part of the quorum | A faster refill, and `status` reports the lag ([log-catch-up.md](log-catch-up.md)) |
| Restarted shard replicas replay up to 30 s of log, and the only current one is killed | `status` reports a replica that is 10,000 records behind (1f1a571). The replay is as long as before |
| A fetch whose source died was repeated only after 1 s | It is repeated when a link closes |

## Two cold replicas

With a kill every 4 s at e99adab, the stalls of seconds returned: 4,441 ms in one run, with snapshot reads that failed, and 1,502 ms in
another. Killing the three servers in turn reproduced a collapse from the third kill on. Both survivors had restarted within 8 s and were
still preloading their caches, their 10 read threads were about 70% busy, mostly in RocksDB, and together they served less than 60,000 actions/s.

`status` and `tillerkv wait` now report the preload (cd11b73), so a rolling restart waits for it. That does not add capacity: a cluster that
must survive this sequence needs enough read threads for uncached reads.

With 16 s between kills, 10 kills stalled for 18 to 46 ms, except for two of 205 and 301 ms. Those were not examined.
