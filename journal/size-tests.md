# Tests of size on separate machines

## Questions that one machine left open

1. With owner leases and a TTL of 500 ms, does a healthy engine lose its lease on a real network, and how long does a takeover take? On one
   machine, 40 engines and all servers compete for 32 cores exactly during the takeover, so its figures say little.
2. Which resource limits 40 engines in three zones above 60,000 commits/s? Loopback has no link limit.
3. Is the speed of an import proportional to the number of table servers? On one machine they share one disk.
4. Where do commits wait when 46 machines saturate? The stages that the servers time explain less than half of the latency, and one machine has no tunnels to profile.
5. Does the brief hold with 3 TB? No single machine's disk holds it.

All machines are virtual, on shared hosts, with a round trip of about 2 ms through tunnels that use their cores. Their processors differ by up
to a factor of 2. Each figure is of one run.

## How the test is driven

`bench/scale.py` runs the same fixed plan on every machine. The machines exchange start times and results as rows of the cluster under test. A first attempt passed absolute
start times on the command line instead. Its command arrived a minute late, and two phases failed. We first blamed a slow opening of sessions; the logs showed an idle cluster.

## 46 machines at f87658e

Forty engines with 4 cores and six table servers with 8, in three zones, with 2,000,000 actors.

| Run | Result |
| --- | --- |
| Leader killed 4 times at 60,000/s, with owner leases | Stalls of 72 to 152 ms; the lease ended after 655 to 798 ms; takeovers took 973, 1,074, 1,743 and 6,156 ms. No healthy lease ended. |
| A zone cut off for 5 s | A stall of 80 ms; its actors were back after 4.7 s. |
| Each log member killed and restarted, 8 s apart | Stalls of 68, 1,099 and 2,265 ms. A restart read the whole log for 3 to 5 s, so the next fault overlapped its catch-up. |
| Cached sessions at 150,000/s and 250,000/s | 146,000/s with a median of 72 ms; saturation at 155,000/s, with the leader's and members' links as the probable limit. |

This run's final verification failed: items and gold were intact, but four parts had ended with failed actions, so the expected counters were unknown. An engine
of the preceding run had taken over actors of engines that had already finished, which fenced the next run's sessions. The same defect of the load generator caused the takeover of 6,156 ms.

## 300 GB on 63 table servers at 6ca20ab

Three log members with 8 cores, 60 table servers with one, and 40 loaders. Staging ran at 21 MiB/s for each loader, or 40 MiB/s for each server, and spread evenly.
At 72%, 31 loaders had failed with "no progress for 120 s". All named the same three servers, whose staging queues were full. A server refused a file only after it had
received it, so the repeated files probably used up the capacity that they were waiting for. Nine servers and two loaders on one machine had not shown this.

## The same at 7b55faf

Staging now asks all three replicas for a slot before it sends a file. Placement had also given those three servers 9 shards instead of 8. The load then completed; docs/sizing.md has the figures.
What the run showed for 3 TB:

- **Each loader stayed at about 21 MiB/s, with loaders at 0.4 of 4 cores and the median server at half of its core.** The slowest server probably sets the pace, because every loader waits for it. If the rate
  for each server holds, 700 servers load 3 TB in about 7 minutes, which needs 190 MB/s from each of 40 loaders. Neither is shown.
- The first opening of 2,000,000 sessions took over 20 s, and later ones 5 to 13 s. All client rows start in one shard. Pass `--opening-time 60`, or split the system rows in advance.
- The planner started 696 copies during the run, 619 of them for load, and there were 13 leaders, of which faults explain at most 7. Both probably contribute to the stalls of 300 to 800 ms outside the first second of a fault.
- These disks report 252 GB but have only 24 GB free, so the log's default share exceeded the free space. Two log members filled up and revoked the verification's snapshot. Pass `--log-retention-mib`.
- The verification read the guilds in key order, so from one server at a time: 5% in 150 s, beside the archive's readers. Alone and in a scattered order, it read 20% in 14 s.

## 46 machines at f6326bd

The question was what the adaptive opening window and the relay of the log gain on a real network. docs/performance.md#failover has the faults.

- **Killing the leader with both standbys overloads the cluster.** The probable cause is that the new leader has none of the 2,000,000 client rows, and reads one for each commit and claim. It is not traced.
  That run outlasted its time, so the later runs with table and zone faults started on only 7 engines, and say nothing. It also left unknown outcomes, so the final verification could check only items and gold.
- Opening 2,000,000 sessions with leases took 6.5 to 9.4 s.
- With 230,000 actions/s offered, the cluster committed 134,000/s, against 155,000/s at f87658e on other machines. The leader sent 52 MB/s instead of 130, so the relay works, but the leader's link was not the limit that we had assumed.
  The mean commit took 150 ms, of which 65 in its node's queue, 19 in the leader's and 5 in the log. The leader's thread averaged 0.55 cores, with the idle end of the run included. Profile the leader there next.

## 46 machines at f30419a

The cluster committed 130,000/s of 140,000 offered, and 115,000/s of 230,000. [leader-machine.md](leader-machine.md) has the profile, which answers question 4.

## 3 TB on 459 table servers at 98b7f8d

**This run has no verdict.** Nothing was published, loaded with traffic or verified. Its logs were lost with the machines, so the figures below are from samples during the run.

Three changes preceded it, from computed packet rates and a count of TCP segments with 300 servers on one machine. None has a measured gain of its own.

- 600 servers would have sent the leader 30,000 statuses a second. The interval now grows with the server count, for at most 4,000.
- A log member could send its followers 100,000 messages a second. The limit is now 25,000, which delays each of 200 followers by up to 8 ms.
- A shard moves for load only if 15 minutes of that load cost as much as the copy.

No more than 500 machines were available, so 459 servers took the place of 600. Their rows need 77% of each disk, where the manual allows 60%.

| Event | Cause | Change |
| --- | --- | --- |
| `init` failed after 5 s, despite `--timeout 120`. | It did not retry a handshake timeout. | It does now. |
| Before `init`, a sampled server had 687 open and 285 opening connections, and a load average of 36 on one core. | Each server connected to every server that its seeds listed. An earlier fix closed those connections only after `init`. On loopback, 300 servers had merely started slowly, which we blamed on the busy machine. | A server connects only to those that have connected to it. |
| Two servers refused connections. The one that we examined had crashed in libc. | The faulting instructions match `pthread_detach`, which reads the descriptor of a thread that has already ended. Each reconnection started a thread for a name lookup. | A thread waits until it is detached. No test forces this race. |
| After `init` with three servers, the other 456 joined within a minute. | | |
| The 40 loaders staged 91 to 149 MiB/s each, 5 GB/s in all. After 11.5 minutes, 32 were at 99% and the slowest at 78%. | Most of the rest probably waited for one log member, which had under half of its files. Its machine lost 52% of its CPU time to the host, and served 152 followers. | None. An import continues without a dead replica, but waits for a slow one. |
| The epoch rose from 3 to 34 in 18 minutes without game traffic. | Not traced. The log members' tunnels were about 70% busy. | None. |

The machines stood unused for about 35 minutes around the failed start, and their budget ended before the slow member was drained. The script's only deadline is 30 minutes for a step.
The next attempt should keep shards off the log members, and needs a driver that reacts to a failed start or a slow replica without an operator.

## Failover with owner leases on one machine

These runs have 40 engines, a TTL of 500 ms, 2,000,000 actors and 60,000 commits/s. Cells are the median / worst in ms.

A 32-vCPU AMD EPYC VM runs all processes, and is two thirds busy before a fault.

```sh
python3 -m bench.failover --cached-sessions --owner-leases --count 4 --interval 5 --faults leader_paused leader_sigkill
```

| Fault | Stall | Takeover | Recovery of the other actors |
| --- | --- | --- | --- |
| Leader paused, 4 times | 30 / 43 | 1,291 / 1,390 | 1,400 / 1,800 |
| Leader killed, 4 times | 20 / 22 | 1,232 / 1,277 | 1,300 / 2,900 |
| Leader and both standbys killed, 6 times, without verification | 87 / 90 | 3,540 / 3,895 | 5,400 / 7,500 |
| Leader's zone paused once, with 636,000 actors and 6 table servers | 78 | 9,388 | 700 |

Opening all 2,000,000 sessions takes 3.9 to 4.6 s here, and took 6.5 to 9.4 s on the separate machines. The goal is 2 s.
