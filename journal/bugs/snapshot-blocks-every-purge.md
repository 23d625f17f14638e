# Any client could block every `purge` with an open snapshot

**Found by** a model acting as tester (model-labelled), by reading.

**How it showed.** A snapshot that stayed open, also one of a read-only client that read other keys, made each purge fail at its timeout.

**Cause.** A pin keeps the old versions of all keys, and ended only for lack of disk space.

**Fix.** An administrator can end the snapshot, since an erasure is a duty and a snapshot can be taken again. With `--end-snapshots`, the command asks the table servers
to revoke the pins that are older than the retention period, by the mechanism for full disks. Ending only the reads of the prefix is not possible: the history consists of whole replaced row files.

- A server revokes only while old versions are what delays its own purge, and none does while a server is absent. Continuous revocation would break long copies of shards.
- Backups and archive writers, which have the admin role, report their pins to the leader, and the command revokes nothing while one does.

**Tests.** `PurgeTest.CompletesBesideSnapshotThatNeverCloses`, `test_purge_ends_snapshot_that_never_closes`, `test_purge_does_not_end_backup`.

**Cost and limits.** The first version [ended snapshots without being asked](purge-ends-open-snapshots.md). Revocation needs cluster version 4. A backup by the program of 0.3.0 reports nothing, and counts as a snapshot.
