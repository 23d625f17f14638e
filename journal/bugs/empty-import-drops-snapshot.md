# A rebuilt replica dropped the open snapshots of a shard that an import had left empty

**Found by** a model acting as tester, on real processes (model-labelled). It is a remaining case of [an earlier bug](snapshot-between-two-imports.md).

**How it showed.** A prefix was imported, a snapshot was opened, and a restore left the prefix without rows. After the second of three replaced disks `wait` did not return, and after the third the snapshot got `transaction_too_old`.

**Cause.** A server without files matches the totals of an empty shard. The replay of the publication therefore completed the missing shard at that version, and nothing copied its earlier versions.

**Fix.** A replica that lacks a part of such a shard applies the publication like a `clear_range`: it clears what it holds, and copies the rest with its history. That needs a source, so the leader records in the publication
whether two replicas served each shard of the job. Otherwise, as in a refill, the publication completes the shard as before.

**Tests.** `RepeatedImportTest.SnapshotBetweenTwoImportsSurvivesReplacedDisks`, without a row in the second import. `SecondImportCompletesShardThatNoReplicaHolds` covers the other branch.

**Cost.** A new field of the import job, from cluster version 4 on. The rebuild copies the replaced rows while their versions are retained.

**Still open** (`EmptyImportTest.ExpectedFailureSnapshotSurvivesEmptyImportWithoutCopySources`). A publication while a shard has fewer than two working replicas lacks that record.
Ignoring the record was tried: a shard that no replica held then stayed unreadable after its import, which is worse. `status` and `wait` then report the snapshot before its last replica is replaced.

**Found in the review** by a model acting as tester, on real processes (model-labelled). With imports during rebuilds, 1 of 31 replaced disks still left a snapshot on one replica, against 5 of 30 before. None was lost, and the case was not traced.
By reading, staged files also complete a shard that is being copied, without its history. They must, because the imported rows are not in the log.
