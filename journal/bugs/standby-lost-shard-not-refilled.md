# A standby cluster's lost shard could not be refilled

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After `drain --force` on a standby cluster, the follower replayed into the lost range without a message, both refill commands were refused,
and `promote` succeeded without the range.

**Cause.** Neither the follower nor `promote` looked at the standby cluster's own lost ranges.

**Fix.** The follower imports a lost range at its cursor, or all rows if the cursor is lost with the system rows. `promote` waits for that. With `--force` it
gives up user ranges, but never outcomes and sessions.

**Tests.** `test_follower_refills_lost_range_of_standby_cluster_before_promotion`.

**Cost.** The follower sends one more query every 2 s.
