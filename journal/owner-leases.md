# Owner leases

## Problem

The store resumed within 0.1 s of a leader's death, but the actors of that machine waited 3.2 s (median, on 46 machines), with no time counted for detection. An application that built
detection by hand needed 106 lines and 7.5 s for 5,525 actors, and a replaced engine could still take an actor back. The target is 50,000 actors of one of 200 engines within 1 s, including a TTL of 500 ms.

## Decisions

Only the chosen options were built. The others were rejected by the reasoning given.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When is a claim outdated? | The existing bound on a client row's last write. It differs between leaders, so a copy that one leader refuses could land at the next, with no caller. It also refuses every move of a busy actor. | The client row stores the version of its last change of owner, in about 5 bytes. |
| How is a delayed `open_lease` refused? | One row for each name, forever. Generated host names would make that unbounded. | The request names a version, and one watermark covers the removed leases. |
| How does `watch_leases` avoid gaps? | Reading the table again after each change misses a lease that opens and ends in between. | Numbered event rows. A lease's ID is the number of its opening. |
| How do 199 engines divide 50,000 actors? | Each reads the whole list: 10 million rows from one shard. | The index is ordered by a hash of the client ID, so each reads only its part. |
| What does a renewal name? | The lease ID, which the client lacks while the reply to its opening is delayed. | The client's token. |
| Which time counts toward a TTL? | A timer that runs until most nodes have been silent for 300 ms. It would count 400 of 500 ms before it noticed an outage. | The time of the median node's last heartbeat, which travels behind the same queues as renewals. One step counts at most a third of a TTL. |
| How does an idle session learn of a fence? | A watch for each session, which costs several times as much as the opening. | One subscription to the lease's index. |

## Carrying the TTL across leaders

Each leader first started the TTL again, so a leader kill every 1.3 s kept a dead engine's lease with a TTL of 2 s forever.

| Option | Assessment |
| --- | --- |
| Log the counted time | It needs a further row, and a further commit to undo it when a renewal arrives. Not built. |
| Announce it to the nodes | Chosen. The list is empty while all engines renew, and a node that misses it only starts the TTL again. |

Either copy can be outdated, because the old leader may have received one more renewal. The new leader therefore also misses two renewals itself.
With a fifth of the TTL between renewals, that would be 4 minutes for the longest TTL, so the interval is now at most 1 s.

## Mistakes

- The new rows first had the prefix of stored outcomes, whose next byte is the length of a client ID. No test used an ID of 101, 115 or 116 bytes; documenting the format revealed it. The restore test now uses every length.
- The clock first followed the nodes' existing reports. A node behind a relay or a tunnel sends none, so no lease expired while most nodes were relayed. Heartbeats now take every route.
- Destroying a session first released it, like `close`. An uncaught exception in a Python engine then left 1 of its 200 actors for the takeover. Only `close` and undelivered claims release now.
- The check that no healthy lease ends failed in a seed whose leader's clock ran 9.3 times too fast, which makes the TTL 54 ms. It is now skipped if a node has led with a clock rate of 2.5 or more, at which a TTL no longer covers the two rounds in which a client replaces its nodes.
- Renewals first shared the client's thread. Dropping 200,000 sessions at once delayed them beyond a TTL of 0.3 s, and once beyond 2 s at a load average of 63. They now have a thread of their own. That keeps the lease of a client whose main thread hangs, which manual renewal covers. Every client pays for one idle thread.
- A manual lease ended while `close` or the exit waited for queued calls, because nobody could call `renew`. The library now renews it during that wait.
- In the benchmark, an engine with a late clock took over the engines that had finished the run. That appeared as a takeover of 6.2 s after the last fault.

## Results

`tests/model/ownership.pml` holds in 6.6 million states with six faults and optional actions, and fails without each of its 13 rules.

One run on a shared machine with a load average of 36, with 5 engines, 250,000 actors, 7,500 commits/s and a TTL of 500 ms. The leader and its engine failed together. The data verified, and no healthy lease ended.

| Fault | Actors | Stall, ms | End of the lease known, ms | All caches loaded, ms |
| --- | --- | --- | --- | --- |
| Leader killed, twice | 50,000 and 62,478 | 31, 31 | 534, 603 | 885, 1,167 |
| Leader paused, twice | 50,000 and 62,501 | 37, 44 | 559, 615 | 1,137, 1,281 |

Three of the four miss the goal. Only four survivors shared the claims. [activation.md](activation.md) has the runs with 40 engines.
