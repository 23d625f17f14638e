# Baseline

The baseline is commit **057b4ae**, the first that was measured to hold 60,000 `arcade` commits/s. It is 0e51dec plus the row store
of f26961c and two small changes. Its predecessor 0e51dec ran the whole job too, but with all versions in RocksDB it reached
38,600, 41,600 and 43,400 of the 60,000 commits/s offered (200,000 actors, 8 s).

A 32-vCPU AMD EPYC VM on a shared host, alternating with the newest commit; the commands are in `docs/performance.md`.

| Figure | Runs |
| --- | --- |
| 60,000/s, 40 nodes, 2,000,000 actors, 15 s: p50; p99, ms | 5.4, 4.2; 12.9, 8.3 |
| The same for 60 s, while the host was contended | 58,400 commits/s including the drain; p50 33 ms, p99 243 ms |
| CPU per commit at that rate, µs | 256, 256, 255 |
| Peak, 8 nodes, 200,000 actors, 15 s, commits/s | 130,700, 150,500, 173,900 |
| CPU per commit at peak, µs | 83, 76, 70 |
| p50 at 2,000/s, ms | 1.41, 1.49, 1.19 |
| Leader SIGKILL at 60,000/s, 21 faults, median / worst, ms | Stall 33 / 44; recovery 100 / 100 |
| Leader SIGSTOP, the same | Stall 396 / 435; recovery 600 / none |

Verification passed after every run.

## Later builds

These runs have 2,000,000 actors, 8 nodes and 3 table servers.

The builds ran alternately on new clusters, and every run verified its data. Each cell has one entry per run. The host was contended during the first two.

| | 32570ad | 9231a136 | The same, optimized | Goal |
| --- | --- | --- | --- | --- |
| Stateless peak, thousands of commits/s | 266; 279; 288 | 274; 288; 283 | 227; 323; 329 | 500 |
| The same with cached sessions | 221; 238; 253 | 246; 225; 264 | 281; 306; 316 | 500 |
| Server µs per commit at the stateless peak | 63; 59; 58 | 58; 56; 60 | 58; 52; 53 | |
| Client µs per commit at the cached peak | 41; 39; 40 | 35; 36; 36 | 29; 29; 31 | 15 |
| Server µs per commit at 60,000/s, stateless | 207; 203; 209 | 204; 197; 210 | 165; 179; 187 | 60 |
| Median latency there, ms | 2.5; 2.1; 2.4 | 2.4; 2.5; 2.4 | 2.3; 3.2; 2.0 | |
| p99 there, ms | 9.5; 4.3; 6.2 | 17; 5.1; 4.8 | 42; 87; 3.4 | 10 |

| Figure of an earlier build | Commit | Result |
| --- | --- | --- |
| Capacity: the highest rate held for 60 s with a p99 of 10 ms | 18c2e1c | 100,000 commits/s; the goal is 250,000 |
| Peak after 20 million commits | 40d2d05 | 140,000 to 184,000 commits/s |
| Median at 2,000/s with 200,000 actors | 40d2d05 | 1.1 ms, three times the hardware's floor |
| The leader without its log (`leader_pipeline_benchmark`) | cee6a23 | About 1,000,000 transactions/s |
| Peak with TLS | 72ad173 | 7% lower |
| Median at 2,000/s with `--busy-poll-us 1000` | 72ad173 | 8% lower, for seven times the CPU |

- **One thread of the leader decides every commit.** It takes 3.0 µs for a stateless commit and 3.7 µs for a cached one.
  A node raises that thread's priority if it may: grant `CAP_SYS_NICE`, or `LimitNICE=-10` as the systemd unit does.
- **The leader's machine** took about 20 µs for each commit on VMs with a tunnelled network, including a game engine.
  Any node can lead, so give each node a core for every 50,000 commits/s.
- **Below the peak, wake-ups and system calls dominate** the CPU time. The cost of a commit falls as the load rises.
- **Three replicas write 3.3 kB for each commit.** On a shared disk, flushes and compactions then stall the log.
- **Reads outside the row cache** took twice the CPU time.
