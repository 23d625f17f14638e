# A promotion did not name the ranges that the standby lacked

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** `promote --force` printed no lost range for a standby that had lost one of its own shards. And after an interrupted crossing of an import, a follower and a plain `promote` of 0.3.0 succeeded with 3 of 603 rows.

**Cause.** The command listed only the skipped ranges of the cursor. Release 0.3.0 does not know those.

**Fix.** `promote` also lists the cluster's lost ranges. The leader refuses a promotion by 0.3.0 while the cursor has skipped ranges.

**Tests.** `test_forced_promotion_lists_range_that_standby_cluster_has_lost`, `StandbyClusterTest.EarlierReleaseCannotPromoteWithSkippedRanges`.

**Cost and limits.** None measured. The leader knows the cursor from a follower's write in its own term, which a plain `promote` waits for. It does not refuse `promote --force` of 0.3.0 without such a write.
