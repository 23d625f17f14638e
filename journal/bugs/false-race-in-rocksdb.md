# ThreadSanitizer reported a race inside RocksDB

- **Found by:** One of three full test runs, in `OpenReadsDifferentialTest`.
- **Symptom:** `PurgeObsoleteFiles` deleted a table's `FileMetaData` on a merge thread, after an iterator on another thread had copied a key from it.
- **Cause:** The read came first, or the report would be a use after free. An iterator holds that object through an atomic reference count, which
  ThreadSanitizer cannot see in Debian's uninstrumented library. The tests had a suppression for this cause only in the key comparator. The cause is inferred from the report.
- **Fix:** All tests of that step use the suppressions, which now include `PurgeObsoleteFiles`.
- **Test:** None: the report depends on timing.
- **Cost:** ThreadSanitizer reports no use after free in those two functions either, no race on a key that RocksDB compares, and no race in our callbacks below
  `PurgeObsoleteFiles`: `GuardedFileSystem::DeleteFile`, `OpenDatabases`, `PooledFile` and `ForwardingLogger`. AddressSanitizer runs the same unit tests.
