# A flush could hang for good while it created a checkpoint

**Found by** CI, where `row_faults` once reached its timeout of 600 s in `SingleFaultTest.KeepsEveryRow/readdir_EIO`. A model found the cause in RocksDB's later release notes.

**How it showed.** Only as that timeout. It needs no fault, and in a server it would stop all flushes of one replica, and so its writes, until a restart.

**Cause.** RocksDB's checkpoint lists the write-ahead logs, and first waits until no thread searches for obsolete files. A search that finds none does not signal its end
(fixed upstream in 10.9.0). A merge's search finds none if an iterator still holds the merge's inputs.

**Fix.** `create_checkpoint` lists only the tables and the manifest, which needs no such wait. The store never writes to those logs.

**Evidence.** That test passed 68 runs at 7d41fee, and 34 with AddressSanitizer. With a preloaded library that paused each merge for 400 ms inside the search, 10 of 10 runs
hung in `DB::GetSortedWalFiles` with no merge left. With the fix and the same pause, 6 of 6 runs passed. The CI run left no stack, so it is not certain that it was the same hang.

**Test.** `CheckpointFaultTest.FlushDoesNotWaitForDeletionOfObsoleteFiles`, which fails at 7d41fee. `KeepsTablesWhenEndOfManifestIsLost` had a race of its own, with the deletion of an obsolete
manifest, and now reads the name from `CURRENT`.

**Cost.** None.
