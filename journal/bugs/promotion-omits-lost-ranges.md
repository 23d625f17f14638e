# A promotion did not name the ranges that the standby lacked

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** `promote --force` printed no lost range for a standby that had lost one of its own shards. And after an interrupted crossing of an import, a follower and a plain `promote` of 0.3.0 succeeded with 3 of 603 rows.

**Cause.** The command listed only the skipped ranges of the cursor. Release 0.3.0 does not know those.

**Fix.** `promote` also lists the cluster's lost ranges. The leader refuses a promotion by 0.3.0 unless it knows that the cursor has no skipped range.
The first form refused only if it knew of one, so `promote --force` of 0.3.0 passed after an election. That was found by reading, and shown by a unit test only.

**Tests.** `test_forced_promotion_lists_range_that_standby_cluster_has_lost`, `StandbyClusterTest.EarlierReleaseCannotPromoteWithSkippedRanges`, `StandbyClusterTest.EarlierReleaseCannotPromoteWhileCursorIsUnknown`.

**Cost and limits.** None measured. The leader knows the cursor from a follower's write in its own term, which a plain `promote` waits for. Without such a write, it refuses `promote --force` of 0.3.0 even if no range is skipped; that of this release works.
