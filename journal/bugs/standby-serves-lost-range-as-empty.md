# A standby cluster's first load served a lost range as empty

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The original cluster answered `range_lost` for a row, and the standby cluster reported it as absent, also after its promotion.

**Cause.** Only the follower's later loads checked for lost ranges.

**Fix.** All loads use `list_intact_partitions`, and the follower waits until the archive holds the refill. Meanwhile the empty cluster would report every row
as absent, so the follower first begins a restore without a version, which makes it refuse clients.

**Tests.** `test_rest_of_a_cluster_with_a_lost_range_is_backed_up_and_restored`, `RestoreTest.RestoreWithoutVersionRefusesClientsUntilAnyRestoreReplacesIt`.

**Cost.** No standby cluster can start from an archive that lacks a range. The restore without a version needs a leader of 0.4.0.
