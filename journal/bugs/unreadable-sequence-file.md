# An unreadable sector in `SEQUENCE` made all rows of a store unreadable

**Found by** a model acting as tester (model-labelled), on real processes. It was a regression of [an earlier fix](read-errors-discard-flush.md).

**How it showed.** Each read of that file failed with `EIO` on the last replica. The store never opened, although all other files were intact.

**Cause.** Every read error of the file failed the open, so that a transient one could not hide a truncated manifest.

**Fix.** If the manifest equals its mirror, an unreadable file counts as a damaged one. Only after the database has opened is the file deleted and written again.

**Test.** `PersistentFaultTest.ReplacesUnreadableSequenceFileOnlyIfManifestEqualsMirror`.

**Without a mirror**, as before the first start of 0.2.0, the store still stayed closed. The file is now also deleted if the database opens and no table
has a later state record. Test: `ReplacesUnreadableSequenceFileWithoutMirrorIfManifestHasEveryFlush`. It costs one read of each table's end.
On real processes, three stores written by 7d41fee opened with an unreadable `SEQUENCE`, and returned every row, also after a further restart.
