# What a split, a merge and a move are worth

## Problem

Model-labelled tests of 0.4.0 found two opposite faults. The planner did too much: 107 splits and 124 copies for 6 GB, the same system rows split and merged in turn, and moves between idle servers for 1,200 operations/s.
It also did too little, as the table shows. The cases ran on separate processes, and each present result is of one run.

| Case | 0.4.0 | Now |
| --- | --- | --- |
| Three disks of 200 MB beside three of 2 GB, and 440 MB of rows | `out_of_space`, with the large disks 10% full | No error |
| 30,000 keys/s from 2,000 rows, 400 in each request | No move in 150 s | On all 6 servers within a minute |
| A cleared range of over 200 shards | 120 to 215 remained, and blocked load splits | 40 remain, and a hot range splits |
| A drain whose only target is too small | Silence, and `healthy` | `drain` and `status` name the missing space |

## Decisions

**A move for load must repay its copy.** From a busy server, the copy may cost 15 minutes of the shard's operations, as before. From any other it may cost one second. A server is busy if it lags, or spends a fifth of its time in its row store.
Moving only from busy servers would have left the hot rows above on three servers, where a move of 12 kB costs nothing. Wall time in the store was preferred to CPU time, which misses reads that wait for the disk.

**Reads are sampled by row.** A sample of whole requests made the load jump between 0 and 25,000, and counted a scan as one operation.

**Servers hold equal shares until a disk is 40% full.** Shares in proportion to capacity would give the large disks ten times the load while all disks are nearly empty. The limit rises with the fill of all disks, or of the zone's if each zone holds everything.
The first version let balancing refill a small disk to its limit, and the simulator showed the same shards leaving again two seconds later. It now refills to 70% of the limit.

**Shards merge only while there are over twice as many as needed.** A longer delay would only lengthen the cycle of rows whose load comes and goes. A surplus shard costs a few bytes of topology.
Beyond that count, a run of small idle neighbors moves to the replicas of one of them, and merges. Dormant shards do not count against the limit on load splits.

**System rows are a second pool.** Every commit writes a client's row there, but beside 3 TB these rows never reach the size for a split. They get a boundary of their own once the cluster holds 4 MB, split from 1 MB on into about two shards for each server, and are balanced apart from the user rows.
Fixed boundaries from the start are impossible, because applications choose the client IDs.

## What still fails: a fast load into an empty cluster

On separate machines, commits loaded 10,000,000 actors in 50 s, and 20 s later three of nine servers still held nearly all rows. The splits took 6 s, but 72 copies were needed.
On one shared machine, 3,000,000 actors loaded in 26 s, and were nearly balanced 50 s later. The copies ran at 5 MB/s in total during the load, and at 70 MB/s after it.
All of those rows are within the version retention, so they travel as changes, which one thread of each source collects and sorts. That is slower than the load itself.

Starting the moves 6 s earlier would change little. Slowing the commits until the first small shards have moved should work, but would also throttle a game whose cluster is being enlarged; it was not tried.
An import places its shards before it writes them, and does not have this problem.

Imports still choose their servers by bytes alone, and the rule for small disks corrects that afterwards.
