# Standbys that lag

## Problem

On 40 node machines at 60,000 commits/s, 8 of 64 leader faults had a takeover above 1 s, and the worst stall was 2.6 s
([separate-machines.md](separate-machines.md)). Each successor got the lease on time. As a standby it had received 10 to 25 MB/s while the log grew by
28 MB/s, and it replayed 53 to 227 MB before it served. Nothing bounded a standby's lag, and the election ignored it.

## Options

Only the last one was built.

| Option | Objection |
| --- | --- |
| The leader slows down for its standbys | One slow node would limit all commits, for a benefit that only a failover needs |
| The leader replaces a standby that lags | The replacement reads 8 MiB and all client rows, over links that are saturated. If every node is slow, no standby keeps its history |
| Each standby judges its own lag in the election | Chosen. It costs nothing before a failover |

A standby estimates its lag as the missing records times the mean size of the recent ones. Above 32 MiB it waits like a node that is no standby, so a current
standby wins. If it wins nevertheless, it discards its state and replays the last 8 MiB. Transactions with older snapshots then get `transaction_too_old`,
which `run` retries. The limit is four times that tail, because a few transactions of 10 MiB should not cost the history.

In the simulated scenarios (`StandbyLagTest`), one record never reaches the lagging standbys. Commits resume within 1 s. Before the change, they waited for
the recovery timeout of 5 s of each such standby.

**The first version of that scenario failed, and its fault was replaced.** It limited the links from the table servers to both remaining nodes to 100 kB/s, a tenth
of the log's rate. Commits resume after 4,772 ms there, with the change and without it. The time passes before the election: the vacancy notices arrive after 1.2 to
4.8 s, probably behind log data of connections that the followers had abandoned. The change bounds the replay, and does nothing for a node whose links are congested.

## Result on separate machines (18c2e1c)

The series at 60,000/s was repeated with the same method and machine sizes, on new VMs: 20 faults of each of 11 kinds, in four runs.
**None of the 160 takeovers exceeded 620 ms, but no node logged `skipping to the tail`**, so the time of such a takeover is still unmeasured.
The longest time from the lease to serving was 161 ms, with both standbys killed, and 90 ms otherwise. The logs do not show whether a lagging
standby deferred to a current one.

The improvement cannot be attributed to this change. Without any fault, the p50 was 30 to 31 ms instead of 55 to 65 ms, and the p99 49 to 52 ms
instead of 169 to 199 ms. The VMs differ, and so do the client (c00c168, 4c0bcf1, 47e5c04) and the writeback of row files (4a14f94).
Figures are the median / worst in ms.

| Fault | Takeover at 1c5711c | Takeover at 18c2e1c | Stall at 1c5711c | Stall at 18c2e1c | Recovery at 1c5711c | Recovery at 18c2e1c |
| --- | --- | --- | --- | --- | --- | --- |
| Leader SIGTERM | 142 / 1,907 | 46 / 101 | 248 / 1,970 | 114 / 219 | 900 / none | 0 / 500 |
| Leader SIGKILL | 60 / 978 | 38 / 53 | 196 / 1,057 | 131 / 221 | 1,300 / none | 0 / 2,200 |
| Leader paused | 341 / 1,432 | 332 / 490 | 462 / 1,505 | 429 / 631 | none | 500 / 1,300 |
| Leader cut off | 443 / 2,562 | 359 / 398 | 558 / 2,621 | 445 / 513 | 2,800 / none | 600 / none |
| Leader in a one-way partition | 396 / 1,890 | 375 / 620 | 503 / 2,033 | 452 / 680 | 1,300 / none | 600 / none |
| Leader's machine gone (cut off and killed) | 397 / 1,364 | 339 / 398 | 471 / 1,432 | 426 / 480 | 1,300 / none | 600 / none |
| Leader and both standbys killed | 284 / 752 | 172 / 247 | 448 / 986 | 277 / 388 | 2,600 / none | 500 / 2,700 |
| Successor killed as it acquires the lease | 150 / 1,156 | 63 / 168 | 330 / 1,249 | 161 / 247 | 0 / none | 0 / none |
| Table server killed | | | 157 / 303 | 68 / 152 | 0 / none | 0 / 0 |
| Table server paused | | | 87 / 613 | 77 / 739 | 0 / none | 0 / none |
| Table server slow (runs 10% of the time) | | | 93 / 331 | 49 / 145 | 0 / none | 0 / 0 |

- The logs show 181 elections: the first, one for each of 160 leader faults, and one more for each of 20 killed successors. No call returned an
  error, and the data passed verification after 59.5 million commits.
- **Worse:** the longest stall with a paused table server rose from 613 to 739 ms. That server was a log member, and the p99 of the worst second
  was 5.2 s. The cause was not established.
- **Worse:** after a leader was cut off, the snapshot p99 of the surviving nodes rose 1.7x in the median, instead of 0.9x. It was 75 ms after the
  fault, against 77 ms at 1c5711c, so the ratio rose because the p99 before the fault fell.
- In two one-way partitions, the failed node's own clients in one part stalled for 1,090 and 1,455 ms. The cause was not established.
