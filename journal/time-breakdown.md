# Where the time goes

The main job ran twice at 779e0612, with 2,000,000 actors on 40 engines in three zones, cached sessions, and default settings but for `--log-retention-mib`. Each figure is of one run.
Nothing was made faster. This page is the measurement from which to choose.

| Run | Data | Table servers | Verdict |
| --- | --- | --- | --- |
| A | The live rows, without the archive rows | 6 with 8 cores | Held 60,000 commits/s through every fault. Items, gold and counters were verified twice |
| B | **3.03 TB** | 3 log members with 8 cores, and 457 with one. More than 500 machines were not available, so the rows took 80% of each disk, where the manual allows 60% | The import completed. **The cluster reached 19,000 commits/s, not 60,000, and the verification did not finish** |

Engines have 4 cores, and one of them is also the leader. All machines are virtual, on shared hosts, and their processors differ by up to a factor of 2. Their traffic passes through two user-space tunnel processes.
In run A, an idle round trip took 1.3 ms and a sync 0.2 ms, a disk wrote 320 MB/s, and one TCP stream carried 280 MB/s. The limits of both runs use these figures.

## The table

"Finished" gives the time at which half of the engines, 90% and the last one had finished. Shares are of the machines' cores, up to the 90% mark, in the order
**computing / sending / on disk / taken by the host / idle**. Computing is the time of tillerkv's threads, sending that of the tunnels, and on disk the kernel's I/O wait. The rest, mostly 3 to 9%, is other kernel work and the sampler.

| Phase | Took | Limit, and how it was counted | Finished | Shares in % | What they waited for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| B: import 3.03 TB | 750 s | 271 s: each of 40 loaders sends 76 GB at 280 MB/s | 699; 711; 744 s | Engines 12/18/0/13/50. Row servers 17/20/0/12/46. Log members 6/17/0/17/54 | 27 loaders failed in an election storm at 300 s, and were restarted at 501 s. Before it, each sent 138 MB/s, with a fixed number of files in flight | Slower machines: the host took 31% and 56% of the last two. One that lost 64% was replaced at 160 s |
| B: load the actors | 33 s | 3 s: about 0.8 GB through the leader's link | 32; 33; 33 s | Engines 7/16/0/11/59. Log members 9/18/0/22/46 | The log members' links | No tail |
| B: open the sessions | 29 s | 0.7 s, as in run A | 19; 27; 29 s | Engines 12/23/0/15/43. Log members 13/18/0/16/46 | The same | Slower machines: 41 to 57% taken from the last three |
| B: a commit, at 15,000/s offered | Typical 526 ms, slowest 1% 4.9 s | 2.8 ms: two round trips and a sync | The p99 of the engines: 4.9; 9.2; 22 s | Engines 12/25/0/16/41. Log members 9/18/0/21/48. Row servers 9/19/0/12/56 | Of a mean 877 ms, 527 in its node for the leader, and 113 in the log. There were elections without a fault | Slower machines: 44 to 58% taken from the worst three |
| B: peak | 19,300 commits/s | 600,000/s, as in run A | The p99: 2.0; 3.1; 17 s | Engines 12/25/0/18/39. Log members 12/18/0/15/49 | The log, with 142 ms for a batch | The same: 47 to 58% |
| B: stall after the leader is killed, twice | 690 and 721 ms | 8 ms, as in run A | 449; 717; 721 ms the second time | As at the peak | Without a fault it was 517 and 594 ms, so the failover is not resolved | |
| B: read and verify 3.03 TB | **Did not finish** | 271 s, as the import | Two tries ended, most readers at under 30% | Engines 16/32/0/18/28. Row servers 12/19/1/11/51 | The engines' tunnels, at 128 MB/s. Snapshots then outlived 60 s, and nearly full disks revoked them | |
| A: open the sessions | 3.8 s | 0.7 s: 6 servers send 1.2 GB | 3.6; 3.8; 3.8 s | Leader 40/20/0/0/28. Engines 9/4/0/1/83. Tables 22/8/0/0/65 | The leader's `lease` thread, which ran for 75% and was queued for 19% | No tail |
| A: a commit, at 60,000/s | Typical 10.5 ms, slowest 1% 21 ms | 2.8 ms | The p99: 21; 24; 54 ms | Leader 26/29/0/0/37. Engines 8/6/0/1/83. Tables 11/10/1/0/74 | Of a mean 10.2 ms, 1.9 in its node, 0.4 in the leader's queue, and 3.4 in the log. The other 4.5 are between node and leader | A slower machine: 35% taken from the worst |
| A: stall after the leader is killed, median of 5 | 32 ms; the worst 112 | 8 ms: the 8 one-way delays and 2 syncs of an election, and one commit | 20; 24; 32 ms | Shorter than a sample | Without a fault it is 18 ms | Not resolved |
| A: takeover of that engine's actors, the same 5 | 1,044 ms; the worst 1,718 | 530 ms: the TTL of 500, the stall, and 50,000 caches of 0.6 kB | 1,000; 1,021; 1,044 ms | From the lease's end: leader 36/26/0/1/32. Engines 10/6/0/1/81. Tables 14/10/0/0/71 | 590 ms for the lease's end, then the `lease` thread, which was runnable for 80% | Waiting for others: only one of the five last engines had lost CPU time. The worst takeover had a second election |
| A: peak | 202,500 commits/s | 600,000/s: the leader receives 465 bytes for each | The p99: 158; 177; 240 ms | Leader 46/25/0/2/21. Engines 8/4/0/0/84. Tables 22/10/0/0/62 | Of a mean 72 ms, 38 in the leader's queue. Its `lease` thread was runnable for 99% | Not a slower machine; not traced |

The parts of A's mean commit in the leader and the log are from the run with long transactions below, because the leader of the plain run changed near its end.

**Only the takeover is within twice its limit.** The import is at 2.8 times, the peak of run A at 3, its commit at 3.8, its stall at 4, and its opening at 5. Tails are short: machines mostly waited for one place.

## Other hard cases of run A

| Case | Result |
| --- | --- |
| Five transactions at a time that stay open for 10 s | No cost: a median of 10.4 ms and a p99 of 22 ms |
| The leader and both standbys killed, twice | Stalls of 133 and 166 ms, takeovers of 2.9 and 3.4 s, no error |
| The leader killed twice at 120,000/s | Stalls of 37 and 52 ms, takeovers of 1.1 and 1.5 s, no error |
| A zone paused for 10 s | A stall of 33 ms; its third of the actors was back after 4.3 s |
| 120,000/s with a slower leader, whose `lease` thread was runnable for 92% | A median of 41 ms. One engine had a p99 of 5.9 s on an idle machine, probably because of its popular actor |

## What stands in the way

- **With 500 servers, the log members' packet rate.** Shortly after the load had stopped, each still received and sent 17,000 packets/s, and its two tunnels used 1.2 cores. Under load they used 1.5, at only 30 MB/s, with half of the cores idle.
  The tunnels of an engine without load used a whole core. The packets were not classified, but every table server follows the log, and every node keeps links to the table servers. So the coordination must change, or 3 TB needs
  the few large servers of the manual's sizing, which these machines' disks of 24 GiB cannot show.
- **The log members also hold rows.** They took their share of the import, and then all system rows and guild banks. One filled its disk. Its log role then went to a server with one core, which saturated and was declared dead.
- **With 46, the leader's machine.** Its `lease` thread limits opening, takeover and the peak, and waits for a core for a fifth of the time. [leader-machine.md](leader-machine.md) has its profile.
- **The election storm is a bug.** While the import congested the log members, 215 epochs followed each other in 138 s, with up to 12 s without a commit. It is partly fixed, and a known issue of the README. Run B was not repeated.

Not traced: why a loader sent only half of its link's rate. Copies of large shards between the nearly full disks also failed and restarted 162 times, for lack of old versions.

## Method

`bench.machines` ran the steps on every machine, with `--cold-bytes-per-actor 1500000` in run B. Beside it ran the sampler, every 0.5 s in run A. In run B it ran every second, and every 8 s on the servers with one core. It takes about 0.1 core at the shorter intervals.

```sh
python3 -m bench.machine_sampler --interval 0.5 > samples.jsonl                          # on each machine
python3 -m bench.time_breakdown --begin UNIX_TIME --end UNIX_TIME engines/*/samples.jsonl  # for each phase and role
```

The finish times are from each part's report, or from the times of its progress lines. The peaks are closed loops with 16,000 actions in flight and no owner leases. In B's peak one engine missed the start, and 1,991 calls returned an error and were repeated.

**Wrong guess:** one loader of run B reported its failure two minutes after its last progress, which looked like a second hang under a stable leader. The other loaders' logs showed that they had failed at the end of the storm.
