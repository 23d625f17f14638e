# `restore --lost-shards --force` deleted the rows below an unarchived import

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After a backup, a prefix restore and the loss of that shard, the forced refill returned none of the prefix's 200 rows.

**Cause.** The log records an import as a `clear_range` with a flag. The refill counted it as missing, and then applied it.

**Fix.** The refill repeats a prefix restore from the same backup, whose version the job's fingerprint reveals, and skips any other import as missing.
`ArchiveReader::read_commits` passes imports to a separate visitor, and fails at one if the caller has none.

**Tests.** `test_unarchived_prefix_restore_is_repeated_from_same_backup_or_skipped`, `MutationOverlayTest`,
`LostPartitionsTest.ReadOfImportFailsWithoutItsVisitor`.

**Cost.** None.
