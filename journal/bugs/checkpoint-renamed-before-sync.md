# A power loss could leave an incomplete checkpoint

- **Finder:** A model acting as tester, on one replica in 272 simulated disk crashes. It needs a file system that reorders unsynced directory operations.
- **Symptom:** The first scan that reached the checkpoint discarded the whole history. With all three replicas affected, a snapshot failed with
  `transaction_too_old`.
- **Cause:** RocksDB renames a checkpoint's directory before it syncs it, and recovery trusts the name.
- **Fix:** The directory is also synced before the rename.
- **Test:** `CheckpointSyncTest.DirectoryIsSyncedBeforeItGetsItsFinalName`. The tester's script deletes a link whether or not it was synced, so it cannot
  confirm the fix.
- **Cost:** One more directory sync for each checkpoint.
