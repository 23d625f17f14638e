# One missing log file blocked restores that did not need it

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The writer had repaired the archive, and verification passed. Yet a prefix restore of any earlier version, and the refill of a range that was lost at the
time, failed with `corruption`, even with `--force`. So did `history`, and a full restore or `--time` of the last version before the file. A follower whose next commit
was the file's only one retried it for good.

**Cause.** The intervals of the log still included the file. The end of a batch and the version at a time were read from the file that follows them.

**Fix.** The intervals omit the files that the writer has marked, so the restores use the live log or ask for `--force`, and a follower loads all rows. The manifest
answers for the version and the times just before a file.

**Tests.** `ArchiveFaultTest.MissingLogFileCostsNoEarlierVersionTimeOrOtherCommit`, `test_missing_log_file_blocks_no_restore_of_earlier_version_and_no_follower`.

**Cost.** `history` reports all commits of a marked file as lacking, also those in its intact blocks.
