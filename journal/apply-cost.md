# The cost of applying a commit

## Problem

By extrapolation from its CPU time in a cluster, the apply thread saturates near 400,000 commits/s. In a profile of the store alone, the write buffer's hash table and its ordered index each took about half of the user time.

## Options

`row_store_benchmark`, `run_arcade` with 2,000,000 actors and 3,000,000 commits, on an idle 32-core AMD EPYC. It checks every read against a model. The table has the wall time of `write_mutations` for each commit in µs, in three alternating runs.

| Variant | 50 commits in each write | 4,000 |
| --- | --- | --- |
| Before | 1.43, 1.30, 1.22 | 1.52, 1.42, 1.47 |
| Fewer cache misses: a deletion flag in the key's node, and prefetches of its second cache line and of the arena | 1.19, 1.16, 1.07 | 1.15, 1.16, 1.34 |
| In addition, a second thread indexes each 1,024 new keys | Unused | 1.44, 1.46, 1.40 |

The first change is kept. The second thread, in the commit "Index the keys of large writes in a second thread", lowered the apply thread's CPU time to 0.98 µs but raised the wall time, and was removed.
The probable cause is that each task starts on another core, whose cache lacks the upper pages of the index.

The store alone thus applies about 850,000 commits/s. The rest of the thread's time in a cluster is outside it, so partitioning the store by shard would not by itself remove the limit.

## Disk bytes

Flushes and compactions wrote 560 to 605 bytes for each commit and replica, in every variant. A buffer already writes a hot row to its rows file only once, and the overwritten versions go to a file that is never compacted.
A large reduction needs rarer flushes and a history that is rebuilt from the log, which would lengthen restarts. That was not built.
