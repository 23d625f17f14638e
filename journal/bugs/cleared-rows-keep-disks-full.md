# On full disks, a flushed deletion of every row freed almost nothing

**Found by** a model acting as tester (model-labelled), on real processes with row disks of 160 MiB and default write buffers.

**How it showed.** 45 s after a `clear_range` of all rows, 15 to 31 MiB were free. Once new rows had taken that, commits failed with `out_of_space`.

**Cause.** Files of level 0, and files with a key outside the range, are freed only by a merge. A merge step required 5/4 of its input in free space, even if its output was empty.
Smaller steps do not help: they discard no row whose tombstone is outside their input.

**Fix.** If more than half of the store is deleted and a copy of the store would not fit, one step merges all files, and requires space only for the estimated remaining rows.
If that step runs out of space, the estimate of the deleted bytes is halved, which bounds the retries.

**Tests.** `SmallDiskTest`: `ClearOfAllRowsFreesFileLargerThanFreeSpace` and `ClearOfMostRowsFreesFileLargerThanFreeSpace` fail without the fix.
`CompactionRetriesEndIfDeletedBytesAreOverestimated` covers a wrong estimate.

**Cost.** Flushes may wait for that step. Its estimated output is at most 8 write buffers, but its input is the whole store. Not measured on a large store.

A deletion of at most half of the store uses that step, and the reserve, as a last resort (`ClearOfLessThanHalfOfRowsFreesFileLargerThanFreeSpace`).
Occupied space also had [other causes](cleared-space-stays-occupied.md).

**Still open.** The space stays occupied if neither the remaining rows nor the input of each ordinary step fit in 4/5 of the free space and the reserve
(`ExpectedFailureClearOfFewRowsShrinksFileLargerThanFreeSpace`). Limiting files to 1/256 of the disk was tried and did not suffice: the step with a range tombstone takes
every file that it covers, and requires space for that input.
