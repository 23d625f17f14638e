# Cleared rows could keep their disk space indefinitely

**Found by** CI: `SmallDiskTest.DeletionFreesDiskThatIsSmallerThanWriteBuffer` once waited in vain for the space of a flushed `clear_range`.
Repeats under CPU starvation did not reproduce that failure, so it is not known which cause below it had. They showed another: the deletion was never flushed.

| Cause | Fix | Test that fails without the fixes |
| --- | --- | --- |
| RocksDB searches for obsolete tables when a merge ends. A lookup, size estimate or metadata listing in progress then keeps all inputs, and starts no search when it ends (`DBImpl::CleanupSuperVersion`, 7.8.3). They stayed until the next merge or checkpoint | The compactor starts a search whenever no step runs | `DeletesInputsOfCompactionThatEndsDuringLookup` |
| A full merge beside an older read keeps the deleted rows, but counted them as discarded | The merge ends by rewriting those files, after the read | `FreesClearedRowsThatCompactionKeptForOpenRead` |
| Only unflushed deletions released the reserve, so their merge could lack space beside it | That merge borrows from the reserve, and flushes wait for its step | `CompactionOfFlushedDeletionBorrowsReserve` |
| No merge ran while a flush waited for space | Merges of deletions continue | `CompactsFlushedDeletionWhileLaterFlushFails` |
| A reserve that did not fit in half of the free space did not grow at all | It grows as far as it fits | `ReserveThatDoesNotFitTakesHalfOfFreeSpace` |
| Other merges took the space of the reserve, before it grew or after its release | It grows first, and they wait until the deletion is flushed | Only repeats of the CI test |
| A released reserve below the 4 MiB of the test write did not resume the flushes | The release resumes them | `FlushesDeletionWithReserveSmallerThanTestWrite` |
| On a small disk, the smallest step of a merge of overwrites could exceed the free space, which flushes then took (3 of about 290 starved runs of `OverwritesAllRowsAndFreesClearedRange`) | Files are at most 1/128 of the disk, and any merge borrows from the reserve while there is no history | `FileSizeIsSmallFractionOfDisk`, `MergeOfOverwritesBorrowsReserveOnlyWithoutHistory` |
| A restart shrank the reserve, although the log refills the buffers | It keeps its size until the first flush | `RestartKeepsReserveForUnflushedWrites` |
| The hash table of an empty buffer counted towards the size of an early flush, so on a small disk each write was flushed singly | It does not count | `SmallWritesShareOneFlush` |

**Cost.** One more directory listing for each flush, or each second. A full merge beside a slow read writes some files twice. Neither was measured.
A small disk can report `out_of_space` earlier, because its reserve now grows.

**Present tests.** `DeletesInputsOfCompactionThatEndsDuringLookup`, `FreesClearedRowsThatCompactionKeptForOpenRead`, `CompactionOfFlushedDeletionBorrowsReserve`
and `CompactsFlushedDeletionWhileLaterFlushFails`. Since the [disk budget](../disk-budget.md), `FlushesResumeWhenHistoryHasExpired` covers the overwrites.
