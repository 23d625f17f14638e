# Backups of the longest keys verified, but could not be restored

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After an import of 10,000-byte keys, a full restore always failed with `the sample key ... is out of order or too long`.

**Cause.** The successor of such a key became a shard bound, then the bound of a backup file, and then a sample key, which may not be longer than a key.

**Fix.** The importer shortens sample keys to the key limit, and sends only those inside its span.

**Tests.** `test_longest_keys_survive_import_backup_and_every_restore`, `LostRangeTest.ImportAcceptsEveryShardBoundAsBoundAndSampleKey`.

**Cost.** None.
