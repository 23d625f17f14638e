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
