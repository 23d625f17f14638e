# Partial deletions on full disks exhaust the reserve

**Found by** a model acting as tester (model-labelled), on real processes with row disks of 96 MiB.

**How it shows.** Six times, a client clears 8% of its rows and writes until it is refused. Then it clears all rows. That deletion is never flushed,
and writes fail with `out_of_space`, also after restarts.

**Cause.** A deletion releases the whole reserve. The rows before it take a part, and commits resume before the reserve is restored.

**Attempt.** The release was recorded as a loan, and the reserve was restored from any free space right after that flush. Six rounds then passed in 3 of 3
runs, but the reserve still shrank, and 16 rounds failed in 1 of 2. The reserve also took the free space that `DeletionFreesDiskThatAnotherFileHasFilled`
requires, so the change was undone. Refusing all commits but deletions until the reserve is restored was not tried.

**Fix.** The [disk budget](../disk-budget.md) refuses them until there is space for a compaction again.

**Tests.** `SmallDiskTest.FlushesDeletionAfterPartialDeletionOnFullDisk` and `test_partial_deletions_alternate_with_writes_on_full_row_disks`.
