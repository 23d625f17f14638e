# Fewer bytes for each row: compression, filters, the planner and the write buffer

## Problem

In the steady state a commit wrote 5.3 kB over three replicas, so one disk of 920 MB/s sustained about 175,000 commits/s. Compaction was
the largest part, and nothing was compressed. The goals were 4.0 kB for random values and 2.3 kB for JSON. At 750 GB a server,
indexes and filters were estimated at 7.2 GB, against a block cache of 5.1 GB.

## Method

One table server ran stateless `arcade` at 1/32 of the full size: 62,500 actors, a cache of 256 MiB, and buffers of 16 MiB for 512 MiB.
The figures are bytes for each commit and replica in the second half of about 500 s, which held 0.9 to 1.7 million commits. The machine was shared and
heavily overloaded, so only bytes are reliable. One full compaction more or less changes a row by about 200 bytes, and the log's padding varies with the batch size.

| Change | Values | Rows | Log | Three replicas, kB |
| --- | --- | --- | --- | --- |
| Release 0.4.0 | Random | 1,318, 1,176, 1,324 | 409, 471, 455 | 5.2, 4.9, 5.3 |
| LZ4, fewer filters and the new planner | Random | 1,260 | 402 | 5.0 |
| The same | JSON | 663 | 407 | 3.2 |
| Also a tripled buffer | Random | 798, 895, 952 | 406, 487, 488 | 3.6, 4.1, 4.3 |
| The same | JSON | 573, 422, 421 | 407, 484, 484 | 2.9, 2.7, 2.7 |

**Random values meet the goal only on average, and JSON misses it.** The log is stored uncompressed, and is about half of JSON's bytes.

## LZ4 blocks

All row files have LZ4 blocks of 4 KiB, with no switch. In an earlier review, zstd 1 gave 0.28 of the size against 0.40, for twice the CPU time of flushes and compactions.

- **No cluster version gates it.** On a cluster at version 4, release 0.4.0 read the compressed tables and history, scrubbed them, took further
  commits, and passed the verification. Its compactions write plain blocks, so a rollback needs the disk space of the uncompressed rows.
- **File bytes are compared only with file bytes.** Deleted rows are now compressed to estimate what a compaction frees. One ratio for the whole store
  would be wrong when the deleted rows differ from the rest. The cache preload and the block cache take their sizes from the properties of eight sampled tables.
  Unflushed bytes stay uncompressed in the disk budget, as an upper bound. So does the plan of an import, whose ratio the leader cannot know.
- **The key parity covered three blocks,** because one sector spanned no more. It can now span dozens, so the parity follows file offsets.
- **Random values paid for nothing.** LZ4 was 8.5% of a table server's profile. After 16 failures in a row, only every sixteenth block is tried.
  In three alternated pairs, flushes and compactions took 6.5, 5.9 and 6.5 µs for each action before, and 5.1, 4.5 and 5.9 after.
  A choice for each file was rejected: a compaction cannot tell incompressible input from the plain files of an earlier release.

Tests that wrote runs of one letter no longer filled their disks, and a search for plain text could have passed without finding anything.
They now write values that are half random and half filler, and search for random bytes, which LZ4 stores literally.

## Filters and indexes

For rows of 180 bytes, filters took about 7 of the 9.6 MB for each GB. Tables with no older table below them, and staged files, now have none.
That costs one block read for an absent key, whose absence the row cache then keeps. The oldest run of a 750 GB store on a 2 TB disk holds over half of it, so the
estimate falls from 7.2 GB to at most 4.4 GB, and to 2 GB after an import. The block cache may grow to 6 GiB on a machine with 32 GiB. **This was not measured at that size.**

## Cold runs

One measurement had shown 23.8 compacted bytes for each flushed byte, and two repetitions had not. A model of the planner now reproduces it
(`OverwritePlannerTest`). Each cold run is 2.3 times the next, and the hot rows equal 20 flushes.

| Cold runs | 4 | 5 | 7 | 8 | 10 |
| --- | --- | --- | --- | --- | --- |
| Forcing the four smallest runs | 1.9 | 6.7 | 6.7 | 20 | 121 |
| Forcing the four most similar runs | 2.1 | 2.1 | 2.1 | 2.1 | 2.1 |

The first model, with six runs and hot rows of 8 flushes, showed no difference, because those runs merged by themselves. That may explain the failed repetitions.
A second one seemed to show that the new rule fails from eight runs on, but it had counted the one compaction that removes the cold runs.

## The write buffer

Its largest default is now 1.5 GiB instead of 512 MiB. Its share of the memory rises only from 1/32 to 1/20, because three buffers of 3/32
beside the caches would leave a machine of 4 GiB too little. A restart still replays at most 1 GiB or 30 s.

## Where a table server's CPU time goes

This is one profile of three servers with cached sessions, random values and buffers of 128 MiB, before the LZ4 backoff.

| Compaction | Flush | Apply | Log | Reads | Subscriptions |
| --- | --- | --- | --- | --- | --- |
| 30% | 26% | 14% | 15% | 7% | 7% |

The apply and subscription threads were not changed. A third of the apply thread is the ordered index of the write buffer, which is already batched and prefetched.
Another thread could build it, but range reads would then wait for that thread. With more than three table servers each applies only its share, so that thread limits only
a cluster of three. No function of flushes and compactions exceeds 5%, so only fewer rewritten rows reduce them.
