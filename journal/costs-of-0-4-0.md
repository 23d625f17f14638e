# What the fixes of 0.4.0 cost

Each page of [bugs/](bugs) states the cost of its own fix. This page has the measurements of all of them together.

## Throughput

`python3 -m bench.throughput --threads 12 --cluster "--nodes 8" --steps rate:60000:4 concurrency:8192:15` ran on an otherwise idle VM with 32 vCPUs (AMD EPYC),
alternating between the two commits. Every run verified its data, and had no election.

| | 6a666fef (0.3.0) | 20aa0d2f |
| --- | --- | --- |
| Stateless peak, thousands of commits/s | 221; 253; 251 | 237; 239; 267 |
| Median latency at 60,000 commits/s, ms | 2.5; 2.3; 2.3 | 2.4; 2.3; 2.3 |
| p99 latency at that rate, ms | 6.6; 4.6; 4.8 | 4.9; 4.7; 4.7 |

The ranges overlap, so three runs show no cost. The median of the peaks is 5% lower.

The same command then alternated with 5a8b994c, on a VM whose host was contended: its vCPUs waited for 4 to 309 s in a run. Every run verified its data.

| | 6a666fef (0.3.0) | 5a8b994c |
| --- | --- | --- |
| Stateless peak, thousands of commits/s | 115; 214; 243 | 218; 173; 257 |
| Median latency at 60,000 commits/s, ms | 14; 2.4; 9.2 | 4.7; 15; 2.4 |
| The vCPUs' wait, s | 309; 78; 71 | 86; 186; 4 |

The figures follow that wait, so they could show only a large cost, and show none.

It alternated once more with fd1bdfd7, on an idle VM. Every run verified its data.

| | 6a666fef (0.3.0) | fd1bdfd7 |
| --- | --- | --- |
| Stateless peak, thousands of commits/s | 250; 296; 299 | 301; 300; 307 |
| Median latency at 60,000 commits/s, ms | 2.6; 2.1; 2.3 | 2.3; 2.5; 2.4 |
| p99 latency at that rate, ms | 11.5; 3.7; 4.6 | 4.6; 5.2; 4.8 |

With the last fixes, at 458fe0db, every run again verified its data. The host was contended during the first two runs of 0.3.0, so only the third pair is comparable.

| | 6a666fef (0.3.0) | 458fe0db |
| --- | --- | --- |
| Stateless peak, thousands of commits/s | 144; 238; 267 | 273; 254; 279 |
| Median latency at 60,000 commits/s, ms | 23; 4.4; 2.2 | 2.5; 2.4; 2.2 |
| CPU time of flushes at the peak, µs per commit | 14.1; 3.5; 3.8 | 5.6; 4.7; 5.1 |
| The vCPUs' wait, s | 268; 62; 1 | 5; 1; 0 |

Not measured: the key parity by itself, sessions with caller-owned sequences, which now make one commit in each round trip, and cached `snapshot=True` reads, which now go to the servers.

## A paused leader

`python3 -m bench.failover --faults leader_paused --count 2 --cached-sessions` alternated three times on an idle VM with 32 vCPUs. No call failed, and every run verified its data.

| | 6a666fef (0.3.0) | 67b6e221 |
| --- | --- | --- |
| Stalls of the two pauses, ms | 613, 903; 26, 64; 45, 115 | 42, 304; 67, 557; 39, 83 |
| Worst recovery, ms | 1,800; 1,000; 300 | 0; not within the interval; not within the interval |
| p99 latency before a pause, ms | 20 to 197 | 6 to 108 |

The latency was already high before most pauses, and two of this release's six did not recover within their 4 s. So the comparison was repeated with `--count 3 --interval 15 --threads 12`.

| | 6a666fef (0.3.0) | 08eebc09 |
| --- | --- | --- |
| Median stall, ms | 62; 18; 17 | 30; 20; 18 |
| Worst stall, ms | 70; 18; 21 | 40; 21; 19 |
| Worst recovery, ms | 700; 4,900; 500 | 700; 600; 700 |
| Longest reopening of a session, ms | 1,304; 488; 468 | 1,817; 637; 637 |
| The vCPUs' wait, s | 88; 5; 1 | 314; 9; 1 |

The first pair ran on a contended host. In the other two, the median stall is 1 to 2 ms longer, and the longest reopening about a third longer.

## On 46 separate machines

0.3.0 and f9ce13f2 ran on the machines of [run A's type](time-breakdown.md), each on a new cluster, with cached sessions. Three alternations were planned, but a mistake in the driving script ended them after three runs,
in the order of the columns. The leader's machine differed between the runs, so **these figures neither show nor exclude a cost.** All data was verified.
f9ce13f2 still had a limit on the leader's bytes in flight, which b06f8b96 removed.

| | f9ce13f2 | 6a666fef | f9ce13f2 |
| --- | --- | --- | --- |
| Peak, thousands of commits/s | 149 | 207 | 213 |
| Median latency at 60,000 commits/s, ms | 16.8 | 10.6 | 11.2 |
| Stall after each of two pauses of the leader, ms | 48; 151 | 35; 112 | 56; 82 |
| Takeover after those, ms | 1,198; 1,288 | 1,060; 1,099 | 1,126; 1,179 |
| Takeover after the leader and both standbys were killed, ms | 3,358 | 3,421 | 3,311 |
