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
