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
