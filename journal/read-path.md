# The read path

## Problem

Nearly every commit starts with one read, at or just ahead of the newest version that a shard replica has applied. At
280,000 commits/s that read must be cheap on the node and on the replica. A paused, lagging or dead replica must stall
reads for less than 20 ms, and the remedy must not add load when all replicas are merely busy.

Unless stated, figures are from the simulated runtime with one seed and three replicas. They compare policies, and say
nothing about real speed. Each variant was the final code with one line changed, and was not committed.

## A slow replica

Each node prefers one replica, by its position in the node list, so that reads share writes and caches. A read without
a reply after 6 ms also goes to a second replica. The first becomes *suspect* and gets only empty probe reads until one
is answered in time. A replica with a slow disk passes that probe, so each relapse doubles its exclusion, up to 2 s.

2,000 reads, one each millisecond, each of a new version; the fault is on the preferred replica. Without a fault the
median is 0.36 ms. Each cell gives the maximum latency and the number of reads above 5 ms.

| Fault | No hedging | Hedging | Hedging and suspects |
| --- | --- | --- | --- |
| Paused, or machine gone | 2 s timeout; 90 | 7.5 ms; 90 | 7.5 ms; 7 |
| Cut off from the log | 506 ms; 91 | 7.6 ms; 359 | 7.4 ms; 7 |
| 50 ms for each read | 1,349 ms; 51 | 7.5 ms; 51 | 7.4 ms; 7 |

## Overload

500 reads in flight, 1 ms for each, and two reader threads on each replica: at most 6,000 reads/s.

| Cost of a replica, with n reads in flight | Reads/s | Copies of each read |
| --- | --- | --- |
| latency + 15 µs × n (commit b40748c) | 3,232 | 1.12 |
| 15 µs × n | 5,047 | 1.11 |
| The same, and only a silent replica is suspect | 5,852 | 1.02 |
| Latency scaled by n over the n at which it was measured, + 15 µs × n | 5,332 | 1.11 |
| latency + (15 µs + latency / 32) × n (chosen; commit 243aca7) | 4,993 | 1.11 |
| The chosen cost, without the hedge budget | 3,108 | 1.88 |
| The chosen cost, with one connection to each replica | 2,231 | 1.14 |

The first cost looked reasonable and wasted almost half of the capacity. A smoothed latency changes only when replies
arrive, so all reads moved together to the replica that had been fastest. The first guess was that suspect marks caused
this; ignoring them changed nothing (3,216).

The third row is the best here, but it does not see a replica that is 4 ms slower at a low rate, nor one that answers
old snapshots while it lags. It is the first thing to try if a real overload shows idle replicas. The fourth needs more
state for each read, for 7%.

The budget allows one hedge for 20 reads and 100 a second, with a reserve of 4,096 for the reads in flight when a
replica pauses. An unused large reply is charged by its size. The hedge delay grows to three times the best replica's
latency. With the first cost, that gained nothing beside the budget (3,545 with a fixed delay), and without the budget
it cut the copies from 3.00 to 2.20.

## Cost of a read

- The router passes the packed keys and values through. If all shards have the same servers, it does not look at the
  keys. One 2 ms timer serves all hedges and deadlines.
- A reader thread runs the read inline. It loads the applied point from a sequence lock and compares two counters. It
  takes a mutex only when the available ranges change, for one read in 64 (the load sample), and for the first read
  that waits for a record.
- A reader publishes the lowest version that it waits for. After a write, the apply loop posts one task to each reader
  that can proceed, and none to the others.
- Status is sent from the reader loops, because a connection stays on the loop that accepted it. A stalled write does
  not block them. A read that hangs does, and the server then counts as down.

One profile of a real local cluster, at 10,000 commits/s with a load average near 70 on 32 cores, gave per read about
18 µs in the row store, 12 µs in the kernel and 8 µs in everything else on the reader threads. Applying rows to a
RocksDB memtable was the bottleneck, so many reads were waiting, and about a tenth of the 8 µs was a scan for expired
ones every 5 ms. That scan now runs only when a deadline is due. The path was not measured at the target rate.
