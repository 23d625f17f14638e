# Successors that can carry the load

The handover policies on this page were later replaced by [one rule](handover-rule.md).

## Problem

Standbys were drawn at random. On separate machines about 2 in 10 cannot lead at 60,000 commits/s: one successor committed 33,000/s for
8 s and kept the lease, and in a later series 5 of 17 built a backlog of seconds. The latency rule of
[false-elections.md](false-elections.md) deliberately ignores a leader's own queues, and needs 2 to 30 s.

Two faults had the same root, that the leader knew too little about the other nodes. A leader that reached no node had no standby to
hand over to, so it stayed forever. A rolling restart replaced every holder of the conflict history within seconds.

## What can be measured

| Option | Verdict |
| --- | --- |
| A bandwidth or CPU test at start-up | Not built. The limit is packets under contention, which changes, and the test would disturb a loaded cluster |
| The rate at which a node fell behind as the leader | Used. It is the only direct measurement, and costs up to a second of backlog |
| Replay lag as a standby | Used. A standby receives about what a leader does, but sends nothing |
| Round trip to the leader, and timer lateness | Used to rank all other nodes. **Whether it predicts the slow machines was not measured** |

So the choice of standbys is a hint, and the handover is what bounds the damage.

## Falling behind, or overloaded

A backlog alone proves nothing. Each further condition excludes one case in which a handover would only add a stall:

| Condition | Excludes |
| --- | --- |
| The backlog does not shrink for 400 ms | The drain after an outage |
| The leader's queued round trip is twice a standby's, and nothing throttles it | Slow disks and lagging shards |
| The rate is below 80% of the last minute's peak; otherwise 3 s and 4,096 commits | A bulk load, and a short peak. Every node sees the committed version, so a successor knows its predecessor's rate |
| At most two earlier leaders of this backlog | An overloaded cluster |

A former leader reports its rate. Once the backlog has ended for 1 s, it either marks itself as slow, if the cluster runs 1.25 times faster,
or forgets the rate. Only unresolved reports count as useless handovers, so slow leaders in succession are each replaced.

## What failed in the simulator

| First version | Result | Change |
| --- | --- | --- |
| The leader sends its own release | The decision took 0.5 s, but the successor waited 0.9 to 3.3 s more: the release was queued behind appends, which kept renewing the lease | The successor forwards the release. The handover takes 22 ms |
| Count only predecessors with a similar rate | 4 handovers in an overloaded cluster, because 400 ms of large batches give a noisy rate | Count all; allow a third only from a clearly slower leader |
| The latency rule stays independent | It resumed the cycle 6 s after the third handover | It is suspended during an overload |
| A node is slow only after 2 s of each lease | With a failover every 0.5 s, a slow node was named and took over | No node is promoted while it is delayed |
| An idle node reports no round trip | Found by reading: it would look fastest, and make busy standbys look slow | Every node measures once a second |

## A leader that is cut off from the nodes

It compares the nodes that it hears with those that the log replicas list, and names a successor among the silent ones, since a reachable
standby may be in the same minority. It cannot tell dead nodes from unreachable ones until the replicas drop them, after 3 s. A leader without
requests loses nothing and waits 300 ms; one that serves waits 4 s. Having the nodes complain to the replicas would remove that wait, but adds a
message through which one broken node could depose a leader. It was not built.

The first version counted every node that it heard. The simulator's P5 check then found outages of 1.5 s in about 1 seed of 120: nothing that
the leader sent reached a node, and it learned that only when the links timed out. A node's report now says whether it hears the leader.

## Conflict history in a rolling restart

| Option | Objection |
| --- | --- |
| A new standby replays 30 s | 840 MB at 60,000/s, just after a failover, and the log may be trimmed |
| Both standbys must hold the history | Every restart of a standby would wait 30 s |
| The first standby must hold it, and standbys that do come first | Chosen. A restart waits only when the last copy but the leader's is gone |

It is a problem of the cluster, so `tillerkv wait` sees it and a server's readiness does not. The failover benchmark ignores it.
In one run with 3 real nodes at 8,000 commits/s, the three waits took 0.1, 27.4 and 0.1 s, and all 190 transactions that were 6 s old committed.

A new standby lagged by 400 ms on separate machines while it preloaded 2,000,000 client rows. The preload now waits while the replay is
behind. That was not measured again.
