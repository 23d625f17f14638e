# A client that moved to a node that was cut off started its probes again

- **Finder:** A model, in the simulator (model-labelled).
- **Symptom:** Partitions blocked 40 to 100% of the links among 12 nodes, and left one path. In 29 of 720, a snapshot read took 500 to 530 ms.
- **Cause:** Each move resets the checks. A client that left a silent node for one that was cut off, or returned to its first address during a check,
  needed three more rounds of probes to reach the wide one.
- **Fix:** A node that fails a read probe within 300 ms of a move gets the wide round at once, and no return interrupts a check of reads.
  The longest read in 2,160 partitions then took 436 ms.
- **Test:** `PartitionLatencyTest.SnapshotFindsOnlyPathThroughRandomPartition`, which failed with 19 of 24 seeds before, and with none of 72 after.
- **Cost:** Such a client can open up to 64 connections in two rounds instead of one. The 0.5 s hold for each node: a commit that meets two
  faulty nodes in a row waits for both.

## The clients of a leader that is cut off

The manual promised 0.5 s, and recorded about 2 s for a development build on separate machines. The 2 s did not reproduce.
These are the slowest calls in each partition, in ms, with 3 nodes and one call every 10 ms. The real processes ran in a network namespace, where nftables dropped packets for 3.5 s.

| Setup | Partitions | `run` | Strict snapshot | Cached `run` |
| --- | --- | --- | --- | --- |
| Simulator; cut off from the servers | 24 | 304 to 320 | 449 to 460 | 445 to 455 |
| Real processes; cut off from the servers | 6 | 307 to 323 | 316 to 464 | 445 to 467 |
| Real processes; also from the clients | 6 | 71 to 318 | 72 | 71 to 318 |

`PartitionLatencyTest.*LeavesPartitionedLeader` are the first row. 40 nodes at 60,000 commits/s were not measured again.
