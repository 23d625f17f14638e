# Replicas with a hung flush and no log source stopped all commits

- **Found by:** A model reading the code (model-labelled); reproduced in the simulator. A regression of [ccc4b94](hung-row-disk-unreported.md), in no release.
- **Symptom:** Two replicas of a shard had a flush of over 60 s, and then lost their links to the log members. Once they lagged by the throttle's limit, commits timed out.
- **Cause:** Such a flush set `is_write_stalled`. The leader takes that for a server that cannot process announcements, and so never concluded that it lacked a log source.
  For the same reason it counted a shard whose replicas all had such a flush as unserved, which can cause a handover.
- **Fix:** The status has a separate `is_flush_stalled`, which only `status` and the metric read. Both report the stall as before.
- **Tests:** `RackPartitionTest.ReplicasWithHungFlushAndNoLogSourceThrottleNothing` and `DiagnosisTest.ReportsStalledFlush`. `ReportsStallWhileFlushBlocks` reads the new field.
- **Cost:** One optional field in `ShardStatus`.
