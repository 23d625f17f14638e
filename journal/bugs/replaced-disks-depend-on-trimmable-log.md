# Three disk replacements and a brief sync error lost a shard

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The three disks of a young cluster were replaced in turn, with `wait` after each. Each new disk replayed the log, and had flushed only its first half. The error made the members trim their logs, and the rows of the second half were then on no disk.

**Cause.** The trim index never decreases, so it still described the former disks. A replica that had replayed its rows counted as complete, on the assumption that the log would be there to replay again. An ordinary trim and a crash have the same effect, by inspection.

**Fix.** The members announce their trim index. A replica's shards are durable only if it has flushed through that index, and it flushes as soon as it has applied that far. Until then `status`, `wait` and readiness report it.
Lowering the trim index again was rejected: a member may have used the higher one already.

**Tests.** `ReplayedDiskTest.IsNotDurableBeforeItHasFlushedThroughTheTrimIndex`, `DiagnosisTest.ReportsRowsThatDependOnTrimmableRecords`.

**Cost and limits.** `wait` takes up to a second longer after such a replay. Members of 0.3.0 announce only the records that they have trimmed already.
