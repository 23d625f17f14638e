# Copies of small shards took minutes under load

- **Finder:** A model, on real processes (model-labelled), with the load of history-growth-stalls-copies.md and 240 s of faults.
- **Symptom:** At a08d667 that load passed 3 of 3 runs on a busy machine, at about 100,000 commits. On an idle one it failed at 330,335 commits: `wait` timed
  out after 90 s while four servers were copying shards, and one did not reply within 2 s. In the first run below, one copy of 691 kB took 45 s, and a
  server that lacked 83 shards copied under 1 MiB in its first 9 s.

## Causes and fixes

A chunk holds 1,024 rows and is read again for each of 16 snapshots, so 1 MiB of small rows took about 400 consecutive reads. Each needs 1 to 2 ms of CPU time.

| Cause | Fix | Test in `CopyProgressTest` |
| --- | --- | --- |
| Each read waited behind all queued client reads | The reads of copies go first, for up to half of a read thread's time | `CopyDoesNotWaitBehindClientReads` |
| Every change of the target's shards discarded all chunks in flight | Only the transfers of a range that is no longer assigned are discarded | `CopyContinuesWhileOtherShardsOfTargetChange` |
| The snapshots of a chunk were read in turn | After the first, they are read together, up to 1 MiB of expected replies. After a failure, they are read in turn | `ReadsSmallChunkAtItsSnapshotsConcurrently` |

[Endless balancing](balancing-follows-transient-sizes.md) supplied those changes. Each row below is one run, on 32 cores at a load average of 25 to 190.
The faults differ between runs, so the times are not comparable in detail.

| Build | `wait` ignores later moves | Commits | Longest fault with its recovery | Result |
| --- | --- | --- | --- | --- |
| a08d667 | Yes | 123,509 | Timeout in the 12th fault | Failed; 4 snapshot reads also timed out |
| The first two fixes | Yes | 153,458 | 59 s | Passed |
| Also peak sizes | No | 213,929 | Timeout while a new server was filled | Failed |
| Also concurrent reads | No | 132,154 | 82 s, to fill a new server | Passed |
| Also making up for the time of a slow client read | No | 150,580 | 65 s, to refill an empty disk | Passed |
| The same | No | 92,579 | 55 s | Passed |
| The final code | No | 126,328 | 63 s | Passed |
| The same | No | 123,712 | 55 s | Passed |

- **Cost:** A saturated source gives clients as little as half of its time during copies. Concurrent reads carry one digest, so a chunk that changed between two
  snapshots may be sent several times, up to about 1 MiB; that counts against the rate limit.
- **Limit:** Shards of small rows still take tens of seconds under this load when a read thread gets a fifth of a core. No idle machine was available, and the
  missing reply within 2 s was not diagnosed.

The limit of 1 MiB was at first only an estimate; see [concurrent reads](concurrent-copy-reads-omit-snapshots.md).

**Present tests.** `CopyProgressTest.CopyDoesNotWaitBehindClientReads`, `CopyContinuesWhileOtherShardsOfTargetChange`. Since 89658512 a chunk is not read again
for each snapshot: `SnapshotCopyTest.ShortSnapshotsCostNoReadsInCopyOfManyShards`.
