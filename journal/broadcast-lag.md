# Broadcast lag

## Problem

If a transaction's snapshot is the version that the leader last broadcast, a late broadcast makes an actor conflict with its
own previous commit. Goal: with broadcasts delayed by 200 ms or dropped, the abort ratio rises by at most 0.2 percentage points.

## Method

`python3 -m bench.scenarios --threads 8 --actors 15000 --zipf 0.3 --skip-verification --steps steady:5`: 40 nodes and 60,000
actions/s on one 32-core virtual machine. The mean actor acts 4 times per second. Each cell is one run of 5 s.

Commit cc3bac4 holds the switches. `TILLERKV_LAG` is `delay`, `drop`, or the address of a node that gets the leader's broadcasts
and commit replies 200 ms late. `TILLERKV_BROADCAST_SNAPSHOT=1` selects the losing design.

## Results

| Lag | Last broadcast: aborts | Commits/s | p99 | Newest version: aborts | Commits/s | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 6.8% | 59,900 | 12 ms | 0.85% | 60,000 | 10 ms |
| Broadcasts 200 ms late | 88.6% | 37,300 | 6,316 ms | 0.76% | 59,900 | 9 ms |
| Broadcasts dropped | The benchmark fails before it reports | | | 0.83% | 60,200 | 10 ms |
| Everything to one node 200 ms late | 7.3% | 59,100 | 2,373 ms | 0.70% | 59,800 | 478 ms |

## Choice

The shard replica chooses the snapshot: its newest version, and at least the newest that the node or the client has seen. The
abort ratio did not rise in any case. Even without lag, the broadcast interval of 10 ms costs the other design 6 points.

A delayed node still slows its own actors. Each commit takes 200 ms, so an actor that acts more than 5 times per second
queues: 289 actions were unfinished 2 s after the run. The abort ratios are for the whole cluster, of which that node is 1/40.
