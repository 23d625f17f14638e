# When a client leaves its node

[peer-selection.md](peer-selection.md) has since replaced the hedge's timer and shortened the probes.

## Problem

The client took keepalives as proof that its node worked, and any refusal but `overloaded` and `out_of_space` as proof that it did not.
Both were wrong, as the check on 16 machines showed ([fault-tests.md](fault-tests.md#other-findings)).

- A node that is cut off from the cluster still sends keepalives. It refused a read only after 2 s and a commit after 10 s, and the next
  node could be cut off too. Snapshot reads took up to 12.5 s.
- A call with a timeout of 1 ms gets a `timeout` reply from a healthy node. The client then avoided its first node for 60 s.
- The clients of a paused node waited for the idle timeout of 300 ms.

## Options for the first two

Only the last one was built; the objections to the others come from reading the code.

| Option | Objection |
| --- | --- |
| Shorter holds in the node | An election or overload then causes resends and moves of all clients at once |
| Ignore `timeout` after a short deadline | Fixes the second defect only. A client whose deadlines are all short would never leave a node that is cut off |
| The node reports its health | Its links time out after 1 to 3 s, so it needs new detectors. One flag cannot describe a partition from some shards, and says nothing about whether another node is better |
| Move if a copy of the late request succeeds elsewhere first | A 10 MiB request on a slow link, or a client with its own backlog, always loses against an idle node. It would move and resend forever |
| Send the same small probe to both nodes (c00c168) | Chosen |

A late, refused or expired request only starts a check, so the trigger can be sensitive. Each further rule answers one way to a storm:

| Rule | Without it |
| --- | --- |
| The first round probes the active node alone | Every client opens a connection in every election |
| The node enforces the probe's timeout | Time in the client's own send queue counts against the node |
| The other node gets half the timeout | Clients move between equally slow nodes, and when an election ends during a round |
| A late success ends the round | Tested: a client with a backlog of 600 reads left its node |
| A probe of the leader needs no credit (`is_probe`) | Tested: a client whose node had no credits moved and resent its 100 commits twice. The leader answers validations even while it throttles commits, so every idle node looks better. A node of an earlier release ignores the flag |
| From the fifth round the timeout doubles, up to 1.6 s | Five connections per second during an outage, and no move to a working node that needs over 100 ms |
| Reads and the leader have separate checks | The backoff of a leader outage delays the detection for reads |
| The first node must serve the probe before the client returns | A stall at each return while the partition lasts |

Two more defects appeared on the way. A node in a minority partition listed only the nodes on its side, and an empty list erased the
addresses that a client had discovered. Either can leave a client with no working address.

Simulated, with the scenarios of `node_selection_test.cpp`. The figures after the change are the tests' limits, which held for 20 seeds.

| Case | Before | After |
| --- | --- | --- |
| Read; the node is cut off from the table servers | 2,005 ms | under 750 ms |
| The same for 3 of 4 nodes | 6,021 ms | under 1,200 ms |
| Commit; the node is cut off from the other nodes | 10,074 ms | under 1,000 ms |
| Commit; the node and one table server are cut off together | 9,750 ms | under 1,000 ms |
| 20 reads whose timeout of 10 ms expires | 5 new connections | 0 |
| All nodes cut off for 20 s | 9 moves | No move; at most 39 connections for probes and hedges |

Limits: no client moves to a node that needs more than 800 ms for a probe. After a long outage of all nodes, leaving one that stays cut
off can take two rounds of 1.6 s. A node that is slow but completes requests keeps its clients.

## Hedged reads

When the node is silent for 20 ms with a read pending, the client opens a second connection and copies its reads there. A permanent
second connection would save the handshake, but double the connections and keepalives of every node; it was not built. The first read
of a transaction is not copied: the copy would bypass admission control, and the commit needs the paused node to be replaced anyway.

A first version allowed one hedge per second. A client with a round trip above 20 ms would have used that forever, so needless hedges
now double the delay, until it exceeds the interval of the keepalives.

The runs alternated on a 32-vCPU VM that also ran builds at idle priority. Each cell has one entry per run of 7 pauses.

```sh
unshare --map-root-user --net python3 -m bench.failover --faults leader_paused --count 7 --interval 3.5 --actors 200000 \
  --rate 30000 --threads 4 --snapshot-rate 4000
```

| Snapshot p99, ms | Without the hedge (c00c168) | With it (4c0bcf1) |
| --- | --- | --- |
| Second before the pause, median | 7.4; 7.4; 7.2 | 8.3; 7.1; 6.4 |
| Second after, median | 12.7; 12.0; 13.1 | 10.7; 9.5; 7.8 |
| Second after, worst | 140; 80; 61 | 16; 27; 15 |
| Second after, median without the paused node's clients | 9.1; 8.9; 8.3 | 10.4; 9.3; 7.7 |

The ratio of the medians falls from 1.6 to 1.8 to between 1.2 and 1.3, and the paused node's clients no longer change the p99. One pause
still reached 27 ms, and 24 ms without those clients. The commit stall is 355 to 362 ms in both. This is half the rate of
the failover measurements of that time, where the other clients alone rose 1.8 to 2.4x; the hedge does not affect them.

## Cost without a fault

`tillerkv bench --actors 200000 --snapshot-rate 4000` with the old and the new client alternately, against one cluster of 40 nodes.

| Load | Figure | Old client | With probes and hedge |
| --- | --- | --- | --- |
| 30,000/s for 5 s | Client CPU per commit, µs | 98.2; 99.3; 98.8 | 99.0; 99.1; 99.2 |
| 400,000/s offered for 2 s; p99 about 5 s | Client CPU per commit, µs | 41.8; 47.1; 47.2 | 45.8; 45.4; 43.3 |
| Both | Resends, hedges included, and moves | 0 | 0 |

One earlier overload run cost 50.2 µs against 43.7. The suspect was the scan for late requests, which is now skipped while the node drains a
backlog. The spread above shows that the difference may have been noise.
