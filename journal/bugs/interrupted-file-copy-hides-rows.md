# A snapshot lacked rows after an interrupted copy of a whole file

**Found by** a model acting as tester (model-labelled), on real processes, before any release had the mechanism.

**How it showed.** A scan at a snapshot's version returned about half of 20,000 rows from a rebuilt replica, with no error.
An ordinary compaction on the source was enough to trigger it.

**Cause.** The rows of a [copied file](../file-copies.md) keep the source's versions, which can exceed the version at which the copy starts.
Only the patch hides those. When the patch was interrupted, the next transfer compared values. A row that had been written again with the same
value was equal, got no write, kept its later version, and was invisible below it.

The simulator could not find it, because the memory store gives ingested rows the version of the ingestion. The model comparison of the real
store finished each interrupted patch with a copy of rows, and never with a comparison.

**Fix.** The write that ingests such a file also marks its range as distrusted, until the range is installed. A later transfer therefore
rewrites every row, as after damage.

**Tests.** `InterruptedFileCopyTest.RewritesRowsOfFileWithoutItsPatch`, with and without a restart of the target.
