# Failover with one client ID for each actor

## Problem

With `--sessions`, 2,000,000 client IDs, ten leader kills stalled for 1,906 ms (median). A standby cached only the IDs that had
committed since it was named, so nearly every commit of the new leader first read its client row from the store. The backlog of a
retry storm had the same cost: 80,000 new generated IDs, each read only to find that it had no row.

The first guess was that these reads saturated one shard thread. A profile showed none above 55%. It showed a second cause instead,
the dead leader's own exit ([crash-detection.md](crash-detection.md)). The 1,906 ms were also never seen again: on an idle machine the
same commit stalls for about 100 ms, and for 360 ms when the hypervisor takes 4.7 cores. The misses remove the headroom that a
contended machine needs.

## Options

| Option | Result |
| --- | --- |
| A client declares its ID as unused since some version | Not built. It changes the protocol, and does nothing for idle sessions |
| A transaction reads its client row and sends it along | Not built. One more row in every read, and the leader would trust clients |
| A standby scans the stored rows into its cache (e6b7213) | Chosen. A cache that holds every row also knows that any other ID is unused |

The scan reads 1,024 rows at a time, from 500 ms after the node starts to follow. A scanned row is added only to a partition that has
never dropped one, because only there does an absent ID prove that nothing newer was written. The simulator detects the omission of the
matching rule for misses (`complete_client_cache`).

The cache had two generations, and dropped the old one whenever the young one was full. That loses rows from half of the capacity on,
so each partition is now one table that drops its older half when it is full.

## Result

9446ae9 against e6b7213, alternately on an idle 32-core machine; 40 nodes, 60,000 commits/s. The first pair ran on a contended host.
The stall includes the gain of fe1491e; the drain does not depend on that commit.

| | Before | After |
| --- | --- | --- |
| SIGKILL with sessions, median stall of 6, ms | 360; 99; 97 | 86; 19; 27 |
| Its worst stall | 1,138; 106; 109 | 146; 34; 29 |
| p99 between the faults, ms | 87; 21; 20 | 91; 16; 18 |
| Storm drain, commits/s | 106,000; 156,000; 153,000 | 149,000; 178,000; 165,000 |
| Peak in the same run | 101,000; 200,000; 195,000 | 182,000; 197,000; 202,000 |

The price is that each standby holds the whole cache, about 400 MB for 2,000,000 IDs, from its first seconds.
