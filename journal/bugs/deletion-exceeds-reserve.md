# On full disks, clearing every row freed nothing

**Found by** a model acting as tester (model-labelled), on real processes with row disks of 160 MiB.

**How it showed.** Writes still failed with `out_of_space` 45 s after a `clear_range` of all rows.

**Cause.** Buffers are flushed in order, so those before the deletion had to fit in the reserve. That was at most 1/8 of the store, while a buffer could exceed the whole disk.

**Fix.** A buffer is flushed early when it reaches 1/8 of the free space, and the reserve grows to twice the unflushed bytes, for a disk that something else fills.
Omitting the deleted rows from the earlier flushes was rejected without being built: all buffers would have to become durable at once, and their history would be lost.

**Tests.** `SmallDiskTest`: `DeletionFreesDiskThatIsSmallerThanWriteBuffer` and `DeletionFreesDiskThatAnotherFileHasFilled`. Both fail at 7d41fee. `test_deletion_frees_full_row_disks`
again requires the deletion alone to free all three disks.

**Cost.** Smaller flushes while less than 8 buffers of space are free, in a store below 64 buffers. A small store reserves more space; the upper limit is unchanged.

**Limit.** Commits that arrive between the failed flush and the leader's refusal must fit in the reserve too.
`SmallDiskTest.ExpectedFailureFlushesDeletionAfterWritesThatExceedReserve` shows this limit.

**Failed attempt.** The release of the reserve also raised the horizon to the newest write, so that the flushes could omit their history at once. That test's
deletion was still not flushed, and open snapshots would have ended early, so the change was undone.

**It breaks a promise.** The runbook offers clearing rows as a remedy for a full disk. Deleting the covered tables before the flush was considered and not built: after a crash the store would
open at its earlier version without those rows, and serve that. The other two remedies work.
