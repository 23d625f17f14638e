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

Not measured: the stall of cached sessions after a leader's pause, sessions with caller-owned sequences, which now make one commit in each round trip, and cached `snapshot=True` reads, which now go to the servers.
