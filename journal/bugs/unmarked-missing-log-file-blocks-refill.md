# A missing log file that no writer had marked blocked refills and prefix restores

**Found by** a model that reviewed the archive's fixes (model-labelled), by reading.

**How it showed.** With the writer stopped and one `.log` file deleted, `restore --lost-shards` failed with `corruption`, although the live log held those commits.

**Cause.** Only the writer turned a missing file into a gap.

**Fix.** After such a failure, the reader marks the missing log files in its own copy of the manifest, by the writer's function, and the restore plans again.
It does not do so at once, because a missing file that the range does not need would then cost its newer row files.

**Tests.** `test_live_log_replaces_missing_log_file_that_no_writer_has_marked`, `ArchiveFaultTest.ReaderExcludesMissingLogFileThatNoWriterHasMarked`.

**Cost.** None without a failure.
