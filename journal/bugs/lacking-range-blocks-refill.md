# One range that the backup lacked blocked the refill of all others

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A range was lost before the backup, and a second one later. `restore --lost-shards --force` restored neither.

**Cause.** The command needed one version for each whole lost range, and failed all ranges for one.

**Fix.** It divides each lost range at the bounds of the backup's lost partitions, and refills every part that some version holds. It then fails with
`range_lost`, and names the others.

**Tests.** `test_range_that_backup_lacks_does_not_block_other_lost_ranges`, `LostPartitionsTest.DividesRangeAtBoundsOfLostPartition`.

**Cost.** None.
