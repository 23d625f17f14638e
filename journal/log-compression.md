# Compression of the log's links

## Problem

The leader's link is the last limit of the commit rate, and game data shrinks to about 40%. [An earlier attempt](leader-link.md) ran LZ4 on the deciding thread, where it took a quarter of the time.
It also left the catch-up uncompressed, so that a lagging replica never recovered.

## Decisions

| Decision | Reason | Option that was not built |
| --- | --- | --- |
| Only the appends are compressed | The stored format and all readers stay as they are, and the record's checksum verifies the expansion | A compressed record format. It would also shrink the disks' writes, but each reader of the log would expand it |
| A thread of its own compresses, and the record waits for it | The `lease` thread only posts a task | Compressing in each connection: three times the work |
| Records from 16 KiB on | Records are this large at a high rate, behind a backlog and with large values. A light load gets no further hop between threads | A threshold on the log's rate, which a slow link never reaches |
| A record that shrinks by less than a quarter is sent as it is, and so are those of the next 100 ms | Random values gained 18% in the earlier attempt, for CPU time on four machines | |
| Records skip the thread while it has 2 MiB to do | It must not limit a bulk load on a fast network | |
| A catch-up uses the same compressor, and a relay passes the blocks on | A lagging member then needs no more bandwidth than a current one | |

## Results

These are from `LogCompressionTest` in the simulator, with values of 20 kB at 2 MB/s.

| Values | The leader's bytes for each byte of the values |
| --- | --- |
| Random | 3.0 ± 0.1, as without compression |
| One third random | 1.0 ± 0.1 |
| One quarter random, relayed | 0.25 ± 0.05 |

A member that was absent for 2 s catches up within 2 s over a link with 75% of the uncompressed rate.

## Not built, not measured

The streams from the log members to the shard replicas and standbys are not compressed, nor the one from which the leader reads evicted records for a catch-up.
The gain with JSON values and the CPU time were not measured on real processes.
