# RocksDB continued after a failed change of its manifest

**Found by** models reading RocksDB's source and release notes (model-labelled). Neither effect was reproduced on real processes.

**How it could show.** A table server aborts on `assert(!versions_->descriptor_log_)`. Or a checkpoint copies a manifest that `CURRENT` does not name, which loses the history.

**Causes.** After `ENOSPC` in a manifest write, a RocksDB thread writes a new manifest, and races with an ingestion or merge that does the same (fixed upstream
in 9.5.0). After a failure to write the next `CURRENT` or to open a new table, RocksDB records the abandoned manifest with size 0 (fixed in 9.6.0).

**Fix.** The store turns that recovery off, since it reopens the database anyway. A failure to create a manifest or to write the next `CURRENT` now marks the manifest as uncertain too,
and a checkpoint refuses a manifest of size 0.

**Tests.** `CheckpointFaultTest`: `OnlyReopeningReplacesManifestAfterFullDisk` and `FailedReplacementOfManifestMakesItUncertain`. Both fail at 7d41fee. They show the causes, not the abort itself.

**Cost.** None measured.
