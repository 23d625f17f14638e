# A long rebuild could not return to its damaged rows

**Found by** a model, as a limit of [its earlier fix](concurrent-erasures.md) (model-labelled).

**How it showed.** A rebuild lost all its sources after the log had been trimmed past `damaged/`. Those rows stayed on disk, and were never served.

**Cause.** The log is kept for at most 4 GiB or 1,048,576 records, and the rebuild discards the writes to ranges that it has not yet copied.

**Fix.** `RecordSaver` follows the log from the position of `damaged/`, and stores the server's part of it there. Restored rows that are behind the
trimmed log apply those records, and then follow the log again.

| Alternative | Why it lost |
| --- | --- |
| The leader keeps the log until the rebuild ends (not built) | Log disks are sized for 4 GiB, so one damaged replica would stop commits |
| Save the records of the rebuild's own stream (built) | That stream starts at the commit point, after the position of `damaged/` |

**Tests.** `RepairTest`: `ServesErasedRowsBehindTrimmedLog` and `SavedRecordsSurviveRestartsAndTopologyChanges`. `RowStoreTest.RestoresSavedRecordsWithErasedRows`
and `SmallDiskTest.SavedRecordsLeaveSpaceForRebuild` cover the files. In `ErasedRowsBehindTheLogAreKeptAndNotServed`, the server is now down during the trimmed commit.

**Cost.** During a rebuild: a second log stream, and disk space for the server's writes. The rebuilt shards of a long rebuild count only once all are complete.

**Limits.** Nothing is saved while the server is down, after a failed write, or if the disk cannot hold `damaged/`, the records and the rebuild together. The rows
are then outdated once the log passes them, like those of an absent server. That takes two other flushed replicas, which also allow deleting `damaged/` on a full disk.

**Trimming while the records are applied.** A model acting as tester saw a server drop its restored rows although both other replicas were damaged (model-labelled):
the log had passed the last saved record meanwhile. Those rows lack commits and cannot be served. Keeping them until a replica is intact was built and rejected, because no
replica is then ever repaired: `CopiesRowsIfLogIsTrimmedPastSavedRecordsWhileTheyAreApplied` fails with that rule, and recovers every row without it. Saving the log's tail
during the application was not tried.
