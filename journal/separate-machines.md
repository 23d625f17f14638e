# Separate machines: failover, sustained load and the promise check

## The machines

Firecracker VMs on shared AMD EPYC hosts: 4 vCPUs for a node, 8 for a table server or a load generator, 4 GiB for each
vCPU, 24 GiB of free disk. All traffic passes through two single-threaded user-space tunnel processes on each machine.
An idle UDP round trip took 1.3 to 6.5 ms (median 2.5 ms), and the hosts stole up to 38% of a machine's CPU. An action
needs five round trips in sequence, so **its floor here is about 13 ms**, and no setting reaches a p99 of 10 ms.

A fixed script on each machine injected the faults at common wall-clock times, after the clocks had been set to one
machine's; they drift apart by up to 2 ms a minute, which shifts the fault times. A fault lasted 1.5 s.
Every figure is that of the worst `--part`, unless it says otherwise.

## Steady state (46817a5; 40 nodes, 3 table servers, 4 parts)

| Rate | `--zipf` | p50 | p99 | Note |
| --- | --- | --- | --- | --- |
| 2,000 | 0.6 | 17 ms | 40 ms | One part, 12 s; as are the next four |
| 10,000 | 0.6 | 24 ms | 61 ms | |
| 20,000 | 0.6 | 30 ms | 65 ms | |
| 30,000 | 0.6 | 36 ms | 75 ms | |
| 40,000 | 0.6 | 41 ms | 80 ms | |
| 60,000 | 0.6 | 65 ms | 781 ms | 30 s. The hottest actors' queues took 17 s more to drain |
| 60,000 | 0.4 | 48 ms | 114 ms | 15 s, at 14eab07. The best part: 29 and 91 ms |

At exponent 0.6 the hottest actor has 72 actions/s, which needs a latency below 14 ms. Its queue grows without limit
here, so the later runs use 0.4 or 0.2. That makes the row cache miss more often than the reference workload does.

**Wrong guess: the packet rate causes the latency.** The tunnel threads of the table machines were 63 to 79% busy. A
ten-line experiment, not committed, let each connection send at most once in 2 ms unless 16 KiB were queued. At 60,000/s,
p50 went from 29-48 to 34-48 ms, and p99 from 91-114 to 79-97 ms (one run each). The run at 2,000/s then showed that the
round trip dominates.

## Failover

Median / worst in ms. "None" means no recovery before the next fault.

| Fault | Run 1 stall | Run 1 recovery | Run 2 stall | Run 2 recovery | Run 2, until the successor serves |
| --- | --- | --- | --- | --- | --- |
| Leader SIGTERM | 103 / 146 | 0 / 0 | 254 / 1,353 | none | 63 |
| Leader SIGKILL | 111 / 269 | 0 / 400 | 249 / 1,316 | none | 72 |
| Leader paused | 458 / 468 | 1,300 / none | 451 / 624 | none | 336 |
| Leader cut off | 490 / 547 | 900 / 900 | 449 / 743 | 700 / none | 368 |
| One-way partition | 432 / 656 | 400 / 1,500 | 602 / 1,432 | 1,400 / none | 500 |
| Machine gone | 513 / 590 | 800 / 2,400 | 458 / 1,416 | 400 / none | 358 |
| Leader and standbys killed | 503 / 1,277 | 2,300 / none | 328 / 3,710 | 250 / none | 229 |
| Successor killed | 217 / 233 | 100 / 200 | 181 / 2,894 | 0 / none | 86 |
| Table killed | 104 / 132 | 0 / 400 | 571 / 2,618 | none | |
| Table paused | 74 / 314 | 0 / 1,600 | 640 / 1,786 | none | |
| Table slow (stopped 90% of the time) | 57 / 107 | 0 / 0 | 202 / 567 | none | |

**Run 1** (14eab07): 60,000/s, default server settings, 3 faults of each kind, 4.5 s apart, on a young data set. No call
returned an error. Without any fault, the stall of a 15 s run was 56 to 87 ms, so that is the resolution.

**Run 2** (31ea22a plus ad79615): the same data set, 20 faults of each kind; two one-way faults found no leader and are
left out of the stall. The three table servers had no headroom, so **its recovery figures mean little**: the p99 before a
fault, as the median of each round, was between 0.24 and 25 s.

- With about 8 GB of rows behind a 2 GiB cache, the read threads took 3.6 cores, compaction up to one and the tunnels 1.5.
  Two servers could not carry the reads of three.
- One table machine lost 25% of its CPU to the host. Its log replica fell behind the trimmed log 30 times in all, and a
  fault of another replica then stalled commits until that one returned. This probably explains the stalls of 1.5 s and more.
- 8 GB of rows took up to 26 GB of disk: universal compaction doubles them, and a history checkpoint keeps the replaced
  files. One compaction ran out of space and recovered. From the sixth minute, restarted servers had `--version-retention 10`.
- 13 handovers for latency fell between the faults (see below), so a few faults hit a node that no longer led.
- Of 59.9 million actions, none failed or was abandoned. 979 calls returned an error, the first of each part being a timeout
  behind the commit backlog. The final verification passed.

**Run 3** (5c305b8): new data, 60,000/s with `--sessions --snapshot-rate 2000`, 20 faults of each kind, 4 s apart.

| Fault | Stall | Recovery | Snapshot p99 before | Snapshot p99 after |
| --- | --- | --- | --- | --- |
| Leader SIGKILL | 963 / 3,733 | none | 177 / 360 | 200 / 363 |
| Leader paused | 1,192 / 3,491 | none | 242 / 607 | 281 / 493 |

No call and none of 335,200 snapshot reads returned an error, and 2.3 million sessions were reopened. The backlog did not drain
between most faults: the p99 before one had a median of 4 s. The likely cause, not profiled, is that each fault moves 50,000
actors away and back, and that reloading their rows exceeds what the table servers have left. The data was not verified.

**Run 4** (5c305b8): 20,000/s, for headroom; 8 faults of each kind, 3.5 s apart. [docs/failover.md](../docs/failover.md) has
the figures. The data was not verified.

A one-way partition that drops only the leader's input takes longer than a cut: its renewals keep arriving until it gives up.

### Fixed: a log follower discarded a batch in transit (ad79615)

In run 1, a winner without standby state needed 180 and 1,108 ms from the lease to serving. The follower replaced its
source after 50 ms without a complete record, which is less than a 1 MiB batch takes on a new connection here. It now
counts received bytes as progress. In run 2 the same interval had a median of 142 ms, and was at most 229 ms in 19 of 20
cases; one took 3.4 s under overload. The cause was found by reading the code, and the two runs do not isolate the gain.

## False elections

40 nodes on 20 machines, 3 table servers, 60,000/s, `--zipf 0.4 --long-transactions 100`. One busy loop ran on every core of
each node machine, and two on each table machine. Every 5 s, `FIFREEZE` stopped the file system of one, two or all three
table machines for 100 ms.

**Run 1** (46817a5, stopped after 16 minutes). For its first 4 minutes the table machines had 8 busy loops, and throughput
fell to about 40,000/s. No lease expired, but the lease was handed over 9 times, five of them
within 27 s. A leader of at least 25 ms that is 5 times slower than an idle standby is what load alone produces, and the
successor inherits the load. The bulk load had caused 3 more, 3 to 4 s apart.

The fix (2174ac5) keeps the 2 s for a latency of 100 ms or more, and requires 30 s from 25 ms. Not built: a probe on a
connection of its own, which would still queue behind the appends in a saturated network interface; ignoring samples while
many bytes are unacknowledged, which would hide a slow network at peak.

**Run 2** (0373038 plus 2174ac5, 30 minutes, `--version-retention 20`). There was no handover, and **one election**, in minute 11:
no quorum answered the leader for 300 ms. The freezes lasted 101 ms at the median and 211 ms at most; the rest of that gap is
unexplained. The bulk load before the run caused another election of this kind.

- The cluster held 60,000/s for 16 minutes. In minute 19 the 24 GiB disks filled, compactions failed with `No space left on
  device`, and throughput stayed near 8,000/s until the end. The log reported the cause, but the row store did not get out of
  this state by itself. **Open:** a compaction that needs less space, or a refusal of commits before the disk is too full for it.
- The leader's resident memory was 341 to 362 MiB for the first 19 minutes, across two leaders, and up to 530 MiB behind the
  full disks.
- The benchmark was still draining when its machines were removed, so there is no figure for latency or long transactions.

Afterwards the leader was pinned to one core beside 15 busy loops. Its lease expired, and a standby served 0.73 s later (one trial).

## 150,000 commits/s (d3b45da)

Three table servers are near their limit at 60,000/s, so this run had 17: the three log members with 8 vCPUs, and 14 with 4.
The budget of machines left 20 for the 40 nodes. There were 10 parts, `--zipf 0.2` and `--version-retention 10`.

At 60,000/s, while the shards were still moving, p50 was 39 to 69 ms and p99 204 to 243 ms. With 150,000/s offered for 10
minutes, **the cluster committed 131,900/s**. By minute, in thousands: 140, 136, 142, 148, 130, 110, 131, 129, 126, 129. The backlog
grew throughout, to a p99 of 110 to 200 s in the four parts whose reports were read. The data was not verified.

The bottleneck appears to be the log's network path. In one sample, the leader received 122 MB/s and sent 181 MB/s, with its
`lease` thread 67% busy and the tunnel threads 58%. One log replica received half as much as the others, so it was behind and the
quorum had no spare. The other two sent 108 and 237 MB/s to the shard replicas and standbys. Nine shard servers that were
sampled were 42 to 66% idle. The lease was handed over once, and lost twice during the bulk load.

## The promise check

[docs/guarantees.md](../docs/guarantees.md) has the two runs at 5c305b8. An earlier one at d3b45da, with three power losses of all
machines and one of a log replica, checked 3,080,233 commits: P1 to P4 held. The recorders reached half of the 60,000 actions/s
that they were given. The check takes 35 to 60 µs for each commit, in one thread.
