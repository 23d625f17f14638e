# Failure detector

A wrong suspicion costs one takeover, and a late one costs its delay. So the detector waits about as long as a replacement takes.
[peer-selection.md](peer-selection.md#the-resulting-timeouts) lists its users.

## Decisions

| Decision | Reason | Option that lost |
| --- | --- | --- |
| The observer probes a silent peer, on all connections of its process | Any thread can answer, so a busy deciding thread causes no suspicion. `--lease-ms` still replaces one that stays stuck | A heartbeat thread: one more thread and connection, and packets while appends already flow |
| The cost is 4 times the least recent round trip, plus 3 syncs for a leader | Queueing at a peer ends when the peer fails, so it is no part of the replacement's cost | The median round trip. On separate machines, loaded leaders raised the timeout to 100 to 300 ms, and the median stall was 220 ms instead of 75 |
| Noise is the longest silence that ended by itself, times 1.25, with a half-life of 5 s | It measures exactly what causes a wrong suspicion | Counting the delay of each probe as noise, which was part of the same experiment |
| A wrong suspicion multiplies the timeout by 1.5 to 2. The replaced peer's late reply reveals it | A busy machine stops causing elections after a few, and one outlier costs at most a factor of 2 | |
| An overdue check restarts the wait | The observer was paused, not the peer | |
| A leader without writes for 10 s is not probed | An idle cluster should not wake every few milliseconds | |

With these rules, the timeout on 46 separate machines at 60,000 commits/s was 11 to 25 ms. Two series had 1 takeover without a fault in
48 s, and about 4 in 132 s.

## Not measured

The stall time and p99.9 against a fixed timeout of 300 ms, on noisy separate machines.
