# A leader aborted after it had rolled back a deletion

Found by a model acting as tester (model-labelled).

- **Symptom.** A node that was deposed during a `delete_client` aborted with `check failed: key != 0` when it led again, and got a request
  of an ID that was deleted earlier.
- **Cause.** The rollback forgot the key of the tombstones' hash. A loaded tombstone stayed cached under its client's own ID, so it was
  changed without loading the key.
- **Fix.** Every request for a deleted record first waits for the key.
- **Test.** `RollbackTest.CachedTombstoneIsWritableAfterRollbackOfAnotherDeletion`.
- **Cost.** None.
