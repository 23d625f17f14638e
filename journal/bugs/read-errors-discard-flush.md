# After a power loss, transient read errors on each replica erased every row

**Found by** a model acting as tester (model-labelled), on real processes. It was a regression of [the manifest recovery](manifest-single-copy.md).

**How it showed.** `SEQUENCE` lacked its last write, and three reads of the newest table failed during the next open. Each server installed a manifest
without its last flush, deleted that table, found the log trimmed, and cleared all other rows. And if the power loss emptied `SEQUENCE` and tore the manifest, no store opened.

| Cause | Fix | Test that fails without it |
| --- | --- | --- |
| The recovery dropped manifest records after any failure of its trial open | The trial ignores the tables. Only RocksDB's rejection of a record drops it; a failed system call ends the attempt | `ReadErrorsNeverDiscardFlushAboveSequenceFile` |
| `SEQUENCE` was not synced, and errors of its writes and reads were ignored | Each flush and each open syncs it before it reports a durable state, and fails otherwise | `ReportsNothingDurableBeforeSequenceFileIsSynced` |
| The recovery required `SEQUENCE` | Without it, a wholly valid copy of the manifest that `CURRENT` names is used | `OpensFromIntactMirrorWithoutSequenceFile` |
| A server behind the log cleared its rows unconditionally | It first waits until each of those shards has another durable, current replica | `KeepsRowsBeforeLogGapUntilAnotherReplicaHoldsShard` |

The damage of a restored table is now also checked again every 5 s, because read errors can cause it (`ClearsDamageOfRestoredTableThatIsReadableAgain`).

**Cost.** One more sync for each flush; not measured. A server behind the log applies no record, for any shard, while one of its shards has no source
(`RepairTest.ExpectedFailureCopiesOtherShardsDuringWaitAtLogGap`).
An attempt skipped the gap once any shard had a source, and cleared the old rows only as each chunk replaced them. That fixed the test. It was not kept: a
store has one applied position and one horizon, so the last rows of the other shard became unreadable even at their old version
(`ServesOldVersionOfShardWithoutSourceAtLogGap`). Moving them to `damaged/` would do the same, and needs twice the space; that was not built.
Its kept rows are outdated, and are never served as current. For an unreadable `SEQUENCE`, see [its entry](unreadable-sequence-file.md).
