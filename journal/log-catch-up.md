# A log replica that falls behind

## Problem

During a bulk load ([scale-out.md](scale-out.md)), new records were on two of three log replicas for minutes, and `status`
listed no problem.

To reproduce it, a cluster of 3 nodes and 3 table servers ran in a network namespace, with one `tc htb` class for the input
of each table server, under `tillerkv bench --actors 20000 --cold-bytes-per-actor 102400 --load-only --threads 2`. Each row is
one run of 20 s on a busy machine. A record has about 300 kB.

| Links, MB/s | Code | MB/s received | Records that the third lacks, every 4 s | Elections | `status` |
| --- | --- | --- | --- | --- | --- |
| 20, 20, 14 | Before (9446ae9) | 19.7, 19.7, 7.7 | 153, 362, 397, 594, 504 | 6 | No problem |
| | Refill stream and limit (about fa28993) | 14.1, 14.1, 14.0 | 139, 123, 80, 54, 52 | 1 | Names the limit |
| | With 3893d00 | 14.5, 14.5, 14.0 | 63, 57, 58, 58, 59 | 0 | Names the limit |
| 20, 20, 20; the third is paused for 3 s | Before | 19.8, 19.8, 5.8 | 289, 333, 551, 412, 619 | 7 | No problem |
| | With 3893d00 | 17.7, 17.7, 19.8 | 198, 138, 84, 57, 50 | 0 | No problem |

The count falls in the old code only where the replica skips to the trimmed base. [false-elections.md](false-elections.md)
explains the elections.

There were two causes. The refill was one fetch of 1 MiB at a time, on the connection that carries the source's acknowledgements.
And a load that saturates equal links leaves no bandwidth to catch up with, however the refill works.

## Refill

| Option | Result |
| --- | --- |
| Larger fetches on the same connection | Not built. 8 MiB before the source's acknowledgements would delay every commit |
| The replica copies from a peer | Not built. It saves the leader's download, but a second writer of the log needs its own fencing |
| The leader follows the log, as a standby does, and forwards it | Chosen. It has a window, a connection and a choice of sources already |

The fetch remains for the time before `epoch_start` commits, when the missing records may be uncommitted.

The first version did not finish in 2 of 1,000 simulator seeds. The follower waited for the only member that still held the
next index, which was the lagging replica itself, with an uncommitted suffix. A refill now ignores uncommitted records.

Trimming was not changed. Trimmed records are in two shard replicas, and skipping them is the fastest way to catch up.

## Limit

| Option | Result |
| --- | --- |
| Wait when the third replica is N bytes behind | Not built. A pause of that replica would stop commits |
| Hold batches for a share of the time | Not built. The 4 MiB in flight keep a saturated link busy meanwhile |
| Limit any load | Not built. One slow disk would then build an unbounded backlog of players' commits |
| A rate of 80% of the replica's, only under saturation and for a replica with half the quorum's rate | Chosen |

- The first version kept a limit above the quorum's capacity forever, and `status` called commits throttled. A limit now ends
  when the log is saturated in spite of it.
- It also forgot the replica's rate when a limit ended, and needed 1.5 s to start again. The lag then reached 126 records in a
  simulation whose threshold is 32.

**The cost:** a saturating load runs at the rate of the slowest replica, down to 40% of the quorum's while that replica catches
up. A backlog after a failover looks like a bulk load, and is limited too if it saturates the log.

**Open:** a replica below half the quorum's rate, or below the rate of a load that saturates nothing, stays behind. It is reported.

## Replacing a slow member

A member whose link had half of the log's rate fell behind for 20 s. When a second member then died, nothing committed for 30 s, because a replica acknowledges only a contiguous log.

The leader now replaces a member that stores records, but lacks some that were committed 3 s ago and is further behind than it was then. A member that has stalled for 2 s starts that measurement again, so one that catches up after a pause stays.
A server that was slow replaces no slow member for 10 minutes. [Slowing the commits](bugs/slow-log-member-stays-behind.md) instead made them take up to 4.75 s, so without a spare `status` only reports the lag.

On real processes with a fourth table server, on a shared machine, the member was replaced 4 to 5 s after its link became slow. The longest stall at the second failure was 45, 54 and 387 ms in three runs, against 30 s.

**A wrong guess.** The first version canceled the change if the learner fell behind too. A learner that copies the large records of a bulk load falls behind when counted in records, so two other runs canceled a healthy spare, and stalled for 30 s.
The change is now canceled only if a dead member must be replaced first. With that fix, one run of two rounds stalled for at most 548 ms, which included an election that was not traced.
