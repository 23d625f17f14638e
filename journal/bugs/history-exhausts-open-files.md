# Reads of a long history exhausted the limit of open files

- **Finder:** A model, with a store of many tables under a limit of 1,024 open files.
- **Symptom:** Reads failed with "Too many open files".
- **Cause:** Each history file that a read had used stayed open until its deletion. The database and each checkpoint had separate limits of 4,096 and
  256 tables. Closing idle history files would not suffice: one scan of a copied snapshot can need more files than the limit.
- **Fix:** All of RocksDB's files for random reads share a quarter of `RLIMIT_NOFILE`. Beyond that, a file that was not read recently is closed, and its next
  read opens it again. The store deletes no file that a read can still use.
- **Tests:** `StoreUsesAtMostHalfOfLimit`, `ConcurrentScansEachNeedMoreFilesThanLimit` and `FailureToReopenFileLosesNoHistory` of `OpenFileLimitTest`.
- **Cost:** A mutex for each block that is read from a file, and an `open` for each read of a closed one. Neither was measured.
