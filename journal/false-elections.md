# False elections

## Problem

Under saturation the lease moved 18 times in 80 s ([scale-out.md](scale-out.md)). One election in 30 minutes with CPU contention and disk
stalls was unexplained ([separate-machines.md](separate-machines.md)).

The first reproduces on one machine: a bulk load over links of 20 MB/s caused 6 and 7 handovers in 20 s, and none after 3893d00
([log-catch-up.md](log-catch-up.md) has the runs). **The second was not reproduced.** The last four changes below come from reading
the code, and the 30 minutes were not repeated.

## Changes (3893d00)

| Cause | Change | Evidence |
| --- | --- | --- |
| The leader's pings waited behind its own 4 MiB of appends, and an idle standby's did not | Such a ping counts with the round trip of the last pings without a queue. If there are none, the leader holds batches for one ping, at most once a second | The runs above; `LeaderKeepsLeaseWhileItsOwnAppendsDelayItsPings` |
| Only a heartbeat's reply counted as contact, and it waits in the same queue | Every reply counts | Not isolated |
| A replica that was descheduled counted that time against the leader | A late check of the lease extends it by its delay | `PauseOfAllReplicasCausesNoElection`, together with the next row |
| The leader gave up after 300 ms, although no node can win while all replicas are paused | It gives up after 600 ms. Replicas that run still expire the lease after 300 ms, and nodes follow the higher epoch | The same |
| One append of 10 MB can take longer than the lease | Bytes of an incomplete append renew the lease, and are answered | No test: the simulator delivers whole frames |

Disk work was not a cause: renewals never wait for a sync. A log message can block a thread on a frozen file system; that is unchanged.

## Options for the probe

| Option | Result |
| --- | --- |
| A connection of its own | Not built. It still waits in the queue of the network interface |
| Ignore loaded pings | Not built. A network that becomes slow at peak would never be noticed |
| Hold batches for every ping | Not built. It would idle a link with a round trip of 100 ms for half of the time |
| Hold batches once a second, or once in 30 round trips, and only if pings take 20 ms | Chosen |

The delay of the timer still counts in full, so a leader without CPU is replaced. So do pings of 500 ms and more, and unanswered ones.

**The cost:** a leader whose link is slower than its standby's keeps the lease, unless its batches in flight take 500 ms, which is
about 8 MB/s. A loaded leader's slow network is noticed up to about 2 s later.

## Overload

Besides [handovers](handover-rule.md#a-successor-must-prove-that-it-is-faster), overload caused elections in three ways. Each row's scenario in `LoadedLeaderTest` fails without its rule.

| Cause | Rule | Cost |
| --- | --- | --- |
| A renewal waited for the retransmission of an append | A replica whose replies are overdue gets renewals on a second connection | One more connection to each member. Appends that stay stalled end the lease after about 0.7 s, by a handover |
| A queue on the replica's own link delayed its probe | After half of the timeout, the replica also probes four other processes. It suspects the leader only once that has had twice as long as the fastest of them | Four packets for each such silence |
| An overloaded machine stalls more often | The leader adds its backlog beyond 50 ms to the delay that the replicas tolerate | A paused leader with a backlog is replaced after the whole lease. One client's backlog is enough |

A wrong takeover also costs more with many nodes, whose stall was 104 to 195 ms with 200. So the timeout grows by 0.2 ms for each node beyond 40. With 0.3 ms, the resends after a pause exceeded the limit of `ProxyTest`. Its gain was not measured.

These are real processes on a shared machine, in one run of each version.

| Case | 6b8db830 | Now |
| --- | --- | --- |
| The table servers' links carry a fifth of the load, twice for 15 s | 9 elections; 368 commits/s, against 1,130 at 88% load | None; 1,200 against 1,382 |
| Two outages of 8 s, with the nodes' links 60% used | 6 handovers | None. One recovery needed a second election |
| 80,000 commits/s for 5 minutes on two cores that carry 37,000 | 4 elections; 13,000 commits/s | None; 21,000 commits/s |

With the link test and the second connection, but without the probes of other processes, the first case had 1 or 2 elections in each overload.

**A wrong guess:** that the appends in flight had to be bounded more tightly. With 32 kB plus 100 ms of the link instead of 512 KiB plus 600 ms, the goodput was 1,231 instead of 1,223 commits/s, so that was not kept.

Small clusters lose no measurable time in a failover. With 5 nodes at 2,000 commits/s, in three alternating runs on a heavily shared machine, nine pauses of the leader stalled commits for 20 to 40 ms at 6b8db830 and 22 to 41 ms now, with medians of 24 ms in both.
Six kills stalled them for 19 to 24 ms and 21 to 35 ms. The median commit took 3.2 to 9.6 ms and 4.8 to 8.5 ms, so the machine's noise hides any smaller difference.
