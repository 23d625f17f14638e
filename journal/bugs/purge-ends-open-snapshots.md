# A purge ended open snapshots and backups

**Found by** models acting as reviewers (model-labelled). It is a regression of [another fix](snapshot-blocks-every-purge.md), and was in no release.

**How it showed.** After half of its timeout, each purge ended every snapshot that was older than the retention period, also those that read other keys. That included a backup by
release 0.3.0, and the pin of one file of an archive's first copy. The manual had been changed to permit it.

**Cause.** A pin covers all keys, so a purge and an older snapshot cannot both succeed. The command decided that for the operator.

**Fix.** A purge waits for snapshots again, as in 0.3.0. At its timeout it fails, and names the version, the node and the age of the oldest. So that no client can block every purge,
an administrator can pass `--end-snapshots`. That still waits for backups that report their pins, and is refused before cluster version 4.

**Tests.** `test_purge_keeps_open_snapshot_and_names_it`. `test_purge_ends_snapshot_that_never_closes` and `test_purge_does_not_end_backup` now pass the flag.

**Cost.** A snapshot that never closes costs one failed purge. With the flag, revocation starts after 10 s, in which a new leader receives the reports of backups.

**Still open.** A closed snapshot delays a purge until its pin expires, 60 s after the last renewal (`PurgeTest.ExpectedFailureCompletesSoonAfterSnapshotIsClosed`). No fix was built.
That expiry keeps a snapshot while its client, its node or a table server is unreachable. The log records only the oldest pinned version and not its holders, so no release by one client shows
that a pin is unused. That needs holders in the pin messages and in the log. `--end-snapshots` avoids the delay.
