# Recorded histories at 7ca10713

A model acting as tester wrote this page (model-labelled). It wrote none of the product, and ran unchanged programs as separate processes on one machine with 32 cores.
No run broke a promise that its checker covers.

## Recorders

- **chaos** is the project's own. It checks P1 to P5, and P3 on the replicas' logs.
- **C++** is new, and shares only the client library with the product. It sends transactions of 2 to 20 keys with range reads, short timeouts, repeated sequences and snapshots,
  and checks each value that was read, the real-time order and each outcome. Its checker detected 12 of 12 planted violations and 4 of 4 intervals that were planted in the check of the time bounds.
- **Python** is an earlier tester's. It also checks sessions, leases, queues, watches, feeds, imports, the archive and restores. Its checker detected 15 of 15 planted violations.

The last two have 28 and 32 kinds of fault: kills, pauses and isolation of the leader, of the leader with both standbys, of table servers and of zones; partial partitions, packet loss, slow syncs, file errors,
clock jumps, power losses, and full, erased, old and damaged disks. They see P3 only through its effects: lost commits and repeated versions.

## Runs

The longest wait is that of one commit, or for chaos the longest outage. Rates are commits/s.

| Run | Cores; load average | Rate | Commits | Faults | Longest wait | P1 to P5 |
| --- | --- | --- | --- | --- | --- | --- |
| chaos, 60 s, `--rate 60000`, 10 nodes, 5 tables | 32; 23 to 31 | 60,000 actions/s requested | 5,490,516 | 28 of 14 kinds; 13 failovers | 0.54 s; 1.35 s at the restart of all | All held |
| chaos, the same for 45 s with `--faults lose-table` | 32; 24 to 36 | 60,000 actions/s requested | 3,146,799 | 7 | 0.28 s | All held |
| chaos, 35 s, `--rate 100000`, three zones, all kinds enabled | 32; 24 to 36 | 100,000 actions/s requested | 3,938,517 | 24 of 11 kinds; 11 failovers | 0.61 s | All held |
| C++, unthrottled | 32; 26 to 31 | Mean 192,278, best second 277,986 | 21,191,813 | 23 kinds of about 1 s; not the five of disk contents and space | 0.93 s; 2.0 s with all tables killed, 4.5 s at a power loss | All held |
| C++, throttled, those five | 32; 31 to 36 | Mean 126,538 | 6,838,079 | A full, an old and an erased disk; log and row damage | 0.16 s | All held |
| C++, faults of 12 s | 6; 56 to 90 | Mean 19,127 | 4,594,224 | 17 of 16 kinds | 0.52 s; 5.9 s at a power loss | All held |
| C++, at 5ec18b8e | 6; 26 to 31 | Mean 13,094 | 953,734 | All 28 kinds | 0.38 s; 3.7 s at a power loss | All held |
| C++, at 5ec18b8e, leader faults 12 s apart | 6; 9 to 14 | Mean 33,626 | 2,232,842 | 5 | 0.34 s | All held, and no open transaction was lost |
| chaos, 45 s, `--faults lose-table` | 6; up to 46 | 15,000 actions/s requested | 744,509 | 12 | 0.26 s | All held |
| chaos, 60 s, three zones | 6; up to 49 | 15,000 actions/s requested | 861,413 | 30 of 14 kinds; 16 failovers | 0.35 s | All held |
| Python, with a standby cluster | 6; about 70 | About 900 | 165,847 | 26 kinds; 77 imports and prefix restores | 5.0 s | All held, and the other promises |
| Python, at 5ec18b8e, on ext4 | 4; not sampled | About 650 | 125,004 | 38 of all 32 kinds; 90 imports and prefix restores | 4.8 s | All held, and the other promises |
| Python, at 5ec18b8e, for the planted violations | 2; not sampled | About 700 | 17,427 | 6 | 0.1 s | All held, and the other promises |

The product's source is the same at 5ec18b8e, 7ca10713 and a04c88ea. On 32 cores, the check of each run overlapped the next load, and the first minute of the first overlapped the end of CI.
In the C++ runs, no snapshot read failed. The longest took 0.5 s, except when all table servers stopped: then 4.7 s.
Commits resumed about 2.5 to 3.4 s after the servers were started again after a power loss. One more C++ run was stopped unchecked, to free the machine.

## Not checked

- The Python recorder did not run at its highest rate, because the whole machine was free for only ten minutes. Watches, queues, the archive and restores were therefore checked only below 1,000 commits/s.
- `chaos` draws its faults at random, so no run had all 20 kinds, and none drew `restore-table`. No rate above 100,000 was tried with it, and it does not print the rate that it reached. Its P5 check excludes the restart of all servers. Its load continues until the last fault has ended, so a run lasts longer than `--duration`.
- The C++ runs kept their ext4 images in memory. A power loss dropped unsynced writes, but syncs were faster than a disk's.
- Overlapping faults, 40 nodes, separate machines, TLS, upgrades, lost shards, and more than a million keys in the C++ runs.
- The failure of a log majority for longer than 2 s. A fault of 1 s cannot show a violation of the 10 s bound by itself; the run with faults of 12 s can.

## Leads

- With leader faults 2 s apart, some transactions that were open for up to 10 s got `transaction_too_old`, even when only the leader failed: 127 of 23 million requests in the fastest run, counting the faults where the manual expects it.
  Probably the standby was newer than their snapshot. It did not occur with single leader faults 12 s apart.
- At about 200,000 commits/s, `wait` took about 12 s, its timeout there, after a zone was paused or isolated for 1 s and after file errors. Commits continued, and the cluster was healthy after the load.
