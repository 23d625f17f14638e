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

**Run 4** (5c305b8): 20,000/s, for headroom; 8 faults of each kind, 3.5 s apart. No call returned an error. The data was
not verified.

| Fault | Stall | Recovery |
| --- | --- | --- |
| Leader SIGTERM | 74 / 128 | 0 / none |
| Leader SIGKILL | 98 / 145 | 50 / 700 |
| Leader paused | 410 / 485 | 400 / 500 |
| Leader cut off | 414 / 1,331 | 450 / 1,800 |
| One-way partition | 498 / 726 | 450 / 1,000 |
| Machine gone | 414 / 471 | 400 / 1,000 |
| Leader and standbys killed | 267 / 330 | 200 / 300 |
| Successor killed | 120 / 380 | 0 / none |
| Table killed | 61 / 345 | 0 / 2,300 |
| Table paused | 78 / 147 | 0 / 0 |
| Table slow | 59 / 130 | 0 / 0 |

A one-way partition that drops only the leader's input takes longer than a cut: its renewals keep arriving until it gives up.

### Fixed: a log follower discarded a batch in transit (ad79615)

In run 1, a winner without standby state needed 180 and 1,108 ms from the lease to serving. The follower replaced its
source after 50 ms without a complete record, which is less than a 1 MiB batch takes on a new connection here. It now
counts received bytes as progress. In run 2 the same interval had a median of 142 ms, and was at most 229 ms in 19 of 20
cases; one took 3.4 s under overload. The cause was found by reading the code, and the two runs do not isolate the gain.

## Failover with nodes of 2 vCPUs (8e8d428)

The budget of machines allowed only 2 vCPUs for each of the 40 nodes. There were 6 table servers (the log members with 8 vCPUs, the others
with 6) and 4 load machines with 4. Each machine tracked its offset to one reference clock. Partitions were firewall rules for the
product's ports on the leader's machine; adding them took 15 ms, which counts as part of the takeover. The kinds of fault
alternated, so that a killed table server had 13 s before the next table fault. The shards were split and moved throughout: 78 moves.

| Run | Rate | Result |
| --- | --- | --- |
| Trial: the leader alone on 2 vCPUs, 4 more nodes on the load machines | 60,000 | p50 22 ms, p99 71 ms; the leader's machine 23% idle |
| The same, 10 s | 90,000 | Held: p50 51 ms, p99 136 ms |
| 40 nodes, the same leader, 20 s | 60,000 | p50 126 ms, p99 364 ms, stall 215 ms; its machine 4% idle, with 23% stolen |
| 2 faults of each kind, 3.4 s apart | 60,000 | **Not held.** p50 1.6 to 2.6 s, p99 9.8 s, stalls up to 1.8 s. Stopped |
| Another leader, 20 s | 40,000 | p50 198 ms, p99 461 ms, stall 253 ms; its machine 12% idle, with 20% stolen |
| 11 faults of each kind | 40,000 | Held on average, with p50 0.25 to 0.38 s and p99 up to 2.4 s. The rate was lowered again |
| 9 faults of each kind | 20,000 | p50 51 ms, p99 751 ms, faults included |
| 20 SIGKILLs with `--sessions` | 20,000 | p50 166 ms, p99 9.4 s; 1.06 million sessions reopened; 5 recoveries |

| Fault; median / worst in ms | Takeover at 20,000/s | Stall at 20,000/s | Takeover at 40,000/s | Stall at 40,000/s |
| --- | --- | --- | --- | --- |
| Leader SIGTERM | 39 / 130 | 147 / 284 | 73 / 166 | 289 / 582 |
| Leader SIGKILL | 30 / 74 | 124 / 217 | 56 / 170 | 227 / 512 |
| Leader paused | 328 / 343 | 622 / 705 | 368 / 550 | 549 / 880 |
| Leader cut off | 354 / 419 | 551 / 906 | 396 / 511 | 567 / 674 |
| One-way partition | 469 / 523 | 513 / 635 | 522 / 772 | 702 / 805 |
| Machine gone | 358 / 538 | 535 / 710 | 392 / 521 | 558 / 629 |
| Leader and standbys killed | 213 / 331 | 406 / 892 | 294 / 634 | 615 / 1,021 |
| Successor killed | 59 / 85 | 179 / 249 | 78 / 157 | 343 / 614 |
| Table killed | | 98 / 304 | | 178 / 328 |
| Table paused | | 130 / 191 | | 240 / 348 |
| Table slow | | 102 / 197 | | 266 / 346 |
| Leader SIGKILL with `--sessions` | 50 / 94 | 416 / 4,001 | | |

No call returned an error in 30 million commits and 1.8 million snapshot reads. The
logs show one election for each leader fault, two for a killed successor, and no other. The data was verified at the end.

- **Wrong guess: a leader that holds 90,000/s for 4 nodes holds 60,000/s for 40.** The bytes are the same, but the packets are more. The
  two tunnel threads took 85 to 93% of a vCPU on the leader's machine, and the busier one 78 to 81% on the log members, against 53 to
  62% in the trial. The `lease` thread was 15 to 17% busy, and the table machines half idle. Leaders also differ: with a backlog, one
  committed about 37,000/s, and another 90,000/s. Stolen time varied between the runs, so its share of the loss is unknown.
- **Wrong guess: BBR's congestion window limits the log.** In two samples, no node had 100 kB queued for a table server.
- **The stalls at 20,000/s are longer than run 4's**, by 15 to 210 ms in the median. The node machines had half the vCPUs, and no run
  compared the two commits on the same machines, so a regression is not excluded. The takeover is shorter than run 2's: 30 against 72 ms
  after a SIGKILL, at a third of the rate.

### Requests without a read starved a node's transactions

With `--sessions`, the successor served within 94 ms every time. Yet in 5 of the 20 faults, the actors of some surviving node had no
commit for 1.9 s or more, once for 8.4 s across two further elections. The other nodes kept committing, and snapshot reads were not delayed.

A node delays the first read of a transaction while it holds as many requests as it has credits, 409 with 40 nodes
(`CommitForwarder::count_free_slots`). `open_session` and blind writes have no first read, so nothing delays them. While they alone keep 409
requests at the node, no transaction starts there. A node that takes over a dead node's actors receives such opens at the rate of their actions,
and at a commit latency of 400 ms its credits pass only 1,000 requests/s.

The nodes' queues were not sampled during the stalls, so that is an inference. The mechanism itself was reproduced on one machine, with 40
nodes and two of three table servers running for 2 ms in every 100. Python tasks repeated one request for 6 s through one node, beside
one task that repeated a read-modify-write from the second second on.

| Other requests | Read-modify-writes | The longest |
| --- | --- | --- |
| 200 concurrent blind writes | 17 | 0.55 s |
| 4,000 concurrent blind writes | 1 | 7.4 s: until the writes had ended |
| 200 concurrent `open_session` | 17 | 0.57 s |
| 4,000 concurrent `open_session` | 1 | 8.2 s |

Admission now counts only held requests that have reads, so all kinds share the node's queue in arrival order. Every `arcade` commit has
reads, so the drain after an election is unchanged. A scenario shows the fix, and the next section measures it.
Starting one delayed transaction for every two answered requests was not built, because it would change that drain.

## Failover with nodes of 4 vCPUs (1c5711c)

40 node machines with 4 vCPUs, 6 table machines and 6 load machines with 8, and the previous section's method. One data set served all runs,
in this order.

| Run | Rate | Result |
| --- | --- | --- |
| No fault, 20 s, twice; the first with shard moves | 60,000 | p50 55 and 65 ms, p99 199 and 169 ms. The other five parts had a p50 of 37 to 48 ms |
| No fault, 20 s | 30,000 | p50 43 ms, p99 85 ms, stall 81 ms |
| No fault, 10 s | 90,000 | 86,300/s, p50 210 ms |
| 20 faults of each of 11 kinds, in four runs | 60,000 | Held on average: p50 0.10 to 0.40 s, p99 1.5 to 2.8 s |
| 20 SIGKILLs with `--sessions`, 4 s apart | 60,000 | **Not held:** 55,200/s, p99 19 s, 4 errors (three `overloaded`, one timeout) |
| No fault, 20 s | 20,000 | p50 24 ms, p99 54 ms, stall 77 ms |
| 20 faults of each of 11 kinds, in two runs | 20,000 | p50 25 and 28 ms, p99 357 and 379 ms |
| 20 SIGKILLs with `--sessions`, 4 s apart | 20,000 | p50 31 ms, p99 480 ms; 2.0 million sessions reopened |
| 8 SIGKILLs with `--sessions`, 12 s apart | 60,000 | Held: p50 76 ms, p99 2.4 s |
| A seventh table server, 240 s | 60,000 | Held: p50 178 ms, p99 531 ms |

The logs show 409 elections: the first, one for each of 368 leader faults, and one more for each of 40 killed successors. The data was
verified at the end, after 102.6 million commits and 4.4 million snapshot reads.

**The suspected regression did not appear.** At 20,000/s, each median stall is between 26 ms below and 47 ms above run 4's, and each leader
fault's is 32 to 165 ms below that with 2 vCPUs. The two commits still never ran on the same machines, so a difference of some tens of ms
is not excluded. Much of the resolution is the method's: one part has 167 arrivals/s for each of its home nodes, whose random gaps alone reach
about 65 ms between two faults (computed).

**The admission fix holds.** With `--sessions` at 20,000/s, the stall went from 416 / 4,001 ms to 112 / 214 ms, and the longest across faults
from 8.4 s to 0.32 s. The larger machines contribute to that.

### A standby's lag was unbounded

[standby-lag.md](standby-lag.md) has the later fix.

At 60,000/s, 9 of 160 takeovers took 1.0 to 2.6 s. Each successor acquired the lease on time, and then needed 0.8 to 2.2 s to replay through
its `epoch_start`. From the fourth of them on, every machine's interface counters were sampled each 200 ms. The log grew by 28 MB/s.

| Replay | Received during the replay | Received in each of the 5 s before the lease, MB |
| --- | --- | --- |
| 1,095 ms | 53 MB | 18, 14, 18, 13, 37 |
| 1,222 ms | 61 MB | 23, 31, 26, 21, 33 |
| 1,545 ms | 53 MB | 28, 9, 17, 15, 26 |
| 2,224 ms | 227 MB | 14, 22, 21, 19, 17 |
| 952 ms | 80 MB | 2, 1, 1, 16, 32 |
| 782 ms | 31 MB | 24, 19, 31, 23, 32 |

So these standbys were seconds behind: their streams were slower than the log, or than the burst that drained the previous fault's backlog.
In samples of the log members' sockets, such streams had up to 4 MB queued and round trips of up to 58 ms. Nothing reacts to this:
`PeerReport` carries no lag, so a lagging standby keeps its rank and receives a handover, and `LogFollower` leaves only a source that is
silent or lags itself. A node without standby state, which replays 8 MiB, took at most 752 ms from the fault. At 20,000/s, no takeover
exceeded 460 ms.

Two remedies were not built, because each has a cost that needs a measurement. A winner that is far behind could restart at the tail, but it
would discard the conflict history that open transactions need. The leader could replace a lagging standby, but each new one fetches another
8 MiB from the same saturated log members.

A lagging log replica has a similar effect. The three longest stalls with a paused table server, 447 to 613 ms, all paused a log member.
During each, one other member received almost nothing, while the third received 35 to 50 MB/s: it was behind, and the quorum had to wait for it.

### Open: a restarted node queues its returning sessions

With `--sessions` at 60,000/s and 4 s between kills, the successor served within 268 ms, yet the actors of some node had no commit for up to
4.1 s. The nodes that sent least in those seconds had been killed and restarted within the previous 20 s. `held_commits` was sampled in the two later runs.
With 12 s between kills, each restarted node held 3,000 to 5,800 requests at its peak, and over 1,000 for up to 24 s, while no other node held
more than about 700. At 20,000/s, a restarted node held up to 3,000.

A returning actor needs an `open_session` and then its commit, so the node receives up to 3,000 requests/s. Its 409 credits pass that many only
while a commit takes less than 136 ms, and the opens of all waiting actors precede their commits. The run with the stalls of seconds was
not sampled, so this cause is an inference. A node's credits are a fixed share of the leader's, however long its queue is.

### Adding a table server

The seventh server started 25 s into a run at 60,000/s, beside 64 shards. It received 14 shards of 5.4 GB in all, at about 45 MB/s including
the log. The first moved after 77 s, the thirteenth after 153 s, and the last after 212 s. Each move took 72 to 135 s.
No further move began in the 20 s that followed. The p99 was 288 ms in the 5 s before, 549 ms from then to the end of the run, and 1,127 ms
in the worst second. The longest stall was 178 ms.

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

**Run 3** (280d401, 30 minutes, default settings). 40 nodes on 7 machines of 4 vCPUs, and 3 load machines. The 720 freezes lasted 148 ms
at the median and 242 ms at most, including the sync that precedes them. There was **no election and no handover**, in the bulk load either.

The machines did not hold 60,000/s. A 15 s trial with 4 busy loops on each node machine had a p50 of 330 ms, so the run started with 3, and
loops were removed as it fell behind. That did not restore the rate, because the bottleneck moved.

| Minutes | Busy loops: node machine, table machine | Bottleneck |
| --- | --- | --- |
| 0 to 6 | 3, 2 | The leader's machine, which also ran 5 other nodes: 3% idle |
| 6 to 9 | 2, 2 | That, and the table machines: two were 10% idle |
| 9 to 26 | 2, 1 | The same; the read threads took 3.5 cores on each table machine |
| 26 to 30 | 1, 0 | In half of the samples, the leader limited the log to let one lagging replica keep up. One server stalled its row writes once |

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 28 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Thousand commits/s | 58 | 46 | 61 | 65 | 51 | 54 | 48 | 52 |
| Leader's resident MiB | 327 | 334 | 337 | 350 | 344 | 362 | 363 | 372 |
| Largest row store during the minute, GiB | 3.4 | 13.2 | 18.8 | 19.0 | 20.6 | 21.2 | 22.5 | 19.4 |

- The mean was 55,600/s. The backlog of 8 million actions outlasted the drain timeout of 120 s: 801,000 actions were abandoned, none failed, and
  106,000 calls returned an error. The first of each part was `overloaded`. Four node machines were removed during the drain to save
  budget, which may have caused some of them. With a p50 of 31 to 62 s, the run says nothing about the cost of long transactions; all 17,901 committed.
- The leader's memory rose by 14%, within 323 to 383 MiB. The run does not show whether that growth ends.
- **No disk filled, but the margin was 854 MiB.** In minute 25, one server had 14.2 GiB of current files and 5.4 GiB of history, for at most 9 GB
  of rows. 24 GiB is too little for this workload to run with slack.
- The verification began before the last part had recorded its increments, so the command reported an unfinished run and a wrong
  counter sum. It found no other violation, and its sum, 187,575,341, equals the increments in the parts' reports.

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

[fault-tests.md](fault-tests.md#promise-check-at-5c305b8) has the two runs at 5c305b8. An earlier one at d3b45da, with three power losses of all
machines and one of a log replica, checked 3,080,233 commits: P1 to P4 held. The recorders reached half of the 60,000 actions/s
that they were given. The check takes 35 to 60 µs for each commit, in one thread.
