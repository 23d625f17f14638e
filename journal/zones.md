# Placement in zones

## Problem

Placement ignored zones. In a model-labelled review, erasing 4 of 12 table servers destroyed 0.8% of the actors, and a rebuild
during a zone's outage raised the shards that were in one zone from 5 to 28 of 215. A planning round took 645 ms with 450 servers,
against a period of 250 ms, and at most 12 copies ran in a cluster of any size.

## The rule

A move never lowers the number of failure domains of a shard, and a move that raises it is always made. A server without a zone
is its own domain. A target of "min(3, zones)" was considered first. It needs a definition of the zones that exist, and that
changes when one is dead, which is when the rule matters. The monotonic rule needs none, and covers one, two and no zones.

The two exceptions are a drain, and a shard with one copy. Both apply only when no other server has space, not when one is merely
busy with other copies.

The topology does not pair a move's target with its source. Pairs would change the stored format, and would stop a finished copy
from replacing a dead replica first. Instead, each completion and cancellation picks the pair that keeps the most domains.

With three zones, each holds all data. Balancing moved shards only to servers below the cluster's mean, which would leave a small
zone unbalanced, so a move within a zone refers to that zone's mean.

## Planning time

`topology_benchmark`, 2,800 shards on 700 servers, CPU ms of the first round after the event. The machine was shared, and runs
differed by up to 40%.

| Step | One server added | Servers doubled | A zone dead |
| --- | --- | --- | --- |
| A heap of sources, 24 sampled targets, servers in an array | 58 | 72 | 55 |
| Also: movable shards listed once per source, hash maps for names | 36 to 50 | 54 to 64 | 35 |
| Also: targets above the mean or in a closed zone are skipped first | 49 | 74 | 39 |

The last step gained nothing that this noise shows. With 1,800 shards on 450 servers, a round after one added server takes 18 ms.
The first design retried every source after each move, which made a round cubic. Now a source without a move leaves the round.
The remainder is linear, and mostly looks up shard reports.

Three runs at 9d059d7, at a load average near 90, took 57 to 58 ms after one added server, 66 to 98 ms after doubling, and 36 to 38 ms with a dead zone. The first two miss the goal of 50 ms.

## What the simulator found

`simulator --zones` checks every committed topology.

- Before joint consensus, about half of the seeds had a topology of four log members with two in one zone, and 2 of 21 lost their leader for good.
- A drain shared a zone although a further zone had a server: the shard was leaving that server for balance, so it counted as taken.
  The drain now takes over that move, or waits for it.
- The check was wrong three times. It forbade a drain to leave a dead zone, it drained servers until five log members no longer
  fitted into three zones, and it failed a third zone while only that zone had the history for reads at old versions.

## The log's share of the disk

The leader kept 4 GiB for an absent server, which is about two minutes at 60,000 commits/s. Raising that limit was not enough: the
leader measures the log only within its own lease, and does not know the log disks. Each member therefore keeps a share by itself, and
the leader's trim index is only an upper bound. The share is capped at 32 GiB, because a restart reads the whole log.
Trimming at the exact limit would rewrite the manifest on every tick, so the log first grows by a step.

Beyond the share, records still stay until two replicas have flushed them. With one, a single disk could hold the only copy of an acknowledged commit.

## Stalled replicas

With a zone down, the second-best replica is the worst one, so any stall stopped all commits. Following only the best replica would let
two replicas fall behind without bound under overload. A replica therefore leaves the throttle only after 500 ms without any progress.
