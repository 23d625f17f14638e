# One handover rule

## Problem

On 46 machines the leader changed 27 times in 23 minutes without a fault. In 16 cases it called itself too slow, mostly while sessions opened.
The code shows two causes. Its progress was counted in versions, and a batch of openings takes only one. Its round trip included the time that a ping
waited for its own busy thread, so an idle standby always looked better.

Six policies decided handovers, with three backoffs, and they could undo each other. [successors.md](successors.md) describes the largest.

## The rule

The leader compares itself with each node by five ordered criteria. One counter confirms an advantage, and one backoff limits repetitions.

A single score was considered and not built. A blocked shard must outweigh any latency, but needs a longer confirmation than latency does, and one number cannot express both.

| Measurement | How it excludes the leader's own work |
| --- | --- |
| Round trip to the log | Twice the recent lateness of the thread's timers is subtracted |
| A slow machine | A thread without other work measures its lateness |
| A slow link | It counts only if the link has a queue, and the log was written faster in the last minute. The rate is in bytes, which openings and large values have too |
| Backlog | It is compared with all replies, and not with versions |

The price is that a leader stays if only its busy thread is short of CPU time, because a scheduler favors the idle thread. Its run-queue time would show that,
but would be as high on any successor if all machines are contended. That case and the 46 machines were not measured again.

## What failed in the simulator

| First version | Result | Change |
| --- | --- | --- |
| The idle thread measured only a timer's lateness | It missed a machine whose iterations are slow | It also waits for one posted task |
| A slow successor got only a head start in the election | The replicas suspected it about 300 ms later, since their timeout came from its predecessor | See below |
| The timeout started from the time between release and grant | It still lost the lease twice within 30 s in 1 seed of 12, and once in 3 others that were traced | The holder states its scheduling delay in each heartbeat. The scenario passes for 16 of 16 seeds |
| A throttle was sampled in each tick | A throttle that only limits the rate was often open, and 2 seeds of 16 handed over too late, one after 20 s | It counts for 1 s. The scenario passes for 16 of 16 seeds |
| A leader with requests always waited 4 s before it counted silent nodes | If it received but could not send, its own clients' requests delayed the handover, and the P5 check found outages of 1.6 to 1.9 s | Nodes that report that they hear nothing are alive, so half of them make the handover urgent |

## Standbys

The standbys are now scored as a pair, because a zone is a property of the pair. One standby with the history ranks above the zones, so moving both to other zones never discards both histories.

## A successor must prove that it is faster

On separate machines, leaders still called themselves too slow 14 times in 15 minutes, with up to 416,000 requests waiting. The rule compared a loaded leader with idle nodes and with an old peak, and could not tell a slow link from a link that is full everywhere.

| Option | Result |
| --- | --- |
| Never hand over for a full link | Not built. A leader whose link has a third of the needed rate would stay |
| Compare with the rate before the queue formed | Not built. It cannot tell one slow link from a limit on all links, or on those of the log members |
| **The standbys test their links** | A leader that seems slow announces 1.5 times its traffic. Each standby sends that to the log members for 100 ms, and counts as faster only if it all arrives |

The traffic is that of the whole process, with 2,000 bytes for each read or write of a socket, so that a leader that is saturated by packets asks for a rate that an equal machine fails. That constant is an estimate.
A failed test is repeated after 2 to 60 s. The successor must also have the leader's conflict history, so a slow leader can stay for up to 30 s after its standbys have changed.

**The first test sent all its bytes at once.** On links of 5.4 Mbit/s, the two standbys' tests took a third of the log members' input, and the goodput under overload was 363 commits/s. With a window that doubles in each round trip, it is 1,223.

The idle thread is gone. [The `lease` thread measures its own lateness](bugs/starved-lease-thread-keeps-lease.md), which counts only while it is not busy. With the median of 21 samples, the starved leader handed over in only 2 of 4 seeds, so the upper third counts.

[false-elections.md](false-elections.md#overload) has the results.
