# A deletion right after a burst of writes could leave the disks full

**Found by** repeats of `test_deletion_frees_full_row_disks`, of which about 1 in 35 failed, in four ways.

| Cause | Fix |
| --- | --- |
| Up to 16 MiB were committed between the filling of the disks and the refusal, against a reserve of 14 to 27 MiB. The store measured the free space once a second, and two polls of 100 ms preceded its report | The writer measures it at each MiB, and a failed flush is reported with the next record. At most 9 MiB were committed in 43 runs |
| A merge of overwrites borrowed the reserve between two writes, and another process took that space (inferred from a reserve of 1 MiB) | Such a merge borrows only after 10 s without a write |
| The leader sampled the refusal at each planning, and could miss a short one. It then did not advance the history time, so the deleted rows never expired | It checks each status of a full server |
| In the test: `status` was healthy before the node had the leader's next announcement | The test allows 5 s for the first commit, after its unchanged check of the free space |

**Tests.** That test, and `SmallDiskTest.BurstDetectsDiskThatAnotherFileHasJustFilled` for the measurement.
`ShardReplicaTest.ReportsFailedBackgroundFlushWithNextRecord` and `OverwrittenDiskTest.MergeBorrowsReserveOnlyTenSecondsAfterLastFlush` cover the report and the delay.
The leader's check has no deterministic test.

**Cost.** One `statvfs` for each MiB written. A disk that is full for under 200 ms now also causes a refusal of commits.

**Present tests.** The [disk budget](../disk-budget.md) of 1750e119 removed the delay. `test_deletion_frees_full_row_disks`,
`BurstDetectsDiskThatAnotherFileHasJustFilled`, `ReportsFailedBackgroundFlushWithNextRecord` and `FlushesAllWritesWithinCredit`.
