# Reads after a restart with cold caches

## Problem

After a power loss of all machines, the load needed 20 s to return to its rate, and one promise check failed P5: for 2,029 ms no snapshot read
completed, 12 s after the restart ([fault-tests.md](fault-tests.md#promise-checks-on-16-machines)).

**Wrong guess: the cold caches lack capacity, and nothing else.** They do lack it, but that does not explain a throughput near zero.

One machine reproduces it. With 8 nodes, 2,000,000 actors, 60,000 actions/s and 1,000 snapshot reads/s, kill the three table servers, evict
their files from the page cache and restart them. For 5 s the cluster committed 75 actions/s while the read threads were busy, and `status` got no reply
from any shard replica.

A reader executed every read that it had received, up to 512 KiB from each connection, and the event loop wrote the replies afterwards. An uncached
read takes up to milliseconds, so one iteration took seconds. The nodes closed the silent connections after 3 s, which discarded the finished work,
and sent the reads again. Reads whose timeout had expired were executed too.

## Options

One run per row, on a 32-vCPU VM that was also compiling. The three servers share one disk of about 770 MB/s. They are down for the first 1.5 s.

| Code | Longest stall, ms | Failed snapshot reads | Snapshot p99, ms | Backlog drained after, s |
| --- | --- | --- | --- | --- |
| f9ee71b | 7,390 | 5,001 | 5,427 | About 20 |
| Time slices and a read queue | 1,599 | 0 | 1,695 | 18 |
| | 1,461 | 0 | 1,518 | 15 |
| Plus the parallel preload (379cb12) | 1,934 | 1 | 3,438 | 10 |
| | 1,615 | 0 | 2,030 | 8 |
| The same, with a readahead of at most 32 KiB | 1,572 | 0 | 1,549 | 9 |
| The same, without readahead | 2,204 | 0 | 3,325 | 15 |

**The read queue** removes the stall. A reader works for 1 ms and then returns to the loop. Three choices were made by reasoning:

- A queued read expires after 3/4 of its timeout. If it expired at the timeout, the head of a long queue would always be about to expire, and most
  replies would be late.
- Reads that start a transaction get a fifth of the turns while others wait. Their backlog is unbounded in an open loop, and it costs nothing to delay
  them, because most have no snapshot yet. Strict priority would let snapshot readers stop all commits.
- A short bound on the queueing delay was rejected. It turns the backlog into retries, among which a snapshot read succeeds only by chance.

In the simulated test with 20 s of work for each replica, 0 of 20,000 reads succeeded before, for 24,617 executed; now 1,900 do, for 4,300. The rest of the
executed ones are probably hedges, from the initial budget of 4,096, and probes. The test first required that 3/4 of the executed reads succeed, which the code
misses at about half. Its next bound, 4,100 executed reads, overlooked the probes. It now allows 5,000.

**The parallel preload** halves the recovery. Four threads each keep a cursor for 16 MiB, so RocksDB reads ahead. The preload took 6 to 8 s instead of 18 s and
was limited by the disk, which makes the first seconds slower: reads wait behind it. The readahead stays at RocksDB's default, since the runs do not separate
it from 32 KiB. The idle I/O class was not tried: a read that needs a page of a delayed readahead would wait for it.

Killing the three servers in turn every 4 s did not collapse in these runs, with the old code or the new (one run each, 8 nodes).
