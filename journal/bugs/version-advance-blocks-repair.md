# One request made backups unrestorable

**Found by** a model acting as tester (model-labelled).

**Symptom.** A read-write client advanced the version to 2^62. Every later backup was refused by `restore`, and an erased log
replica never caught up.

**Cause.** The request, the restore and the base of a log shared one limit, and the next commit exceeded it.

**Fix.** Each limit is far above the previous one: 2^52 for the read-write role, 2^62 for an administrator's restore of a prefix,
3 x 2^61 for a full restore, and 2^63 - 1 for the log. A cluster that is already at 2^62 is therefore repairable again. The restore of
a prefix sends no advance if the cluster is already past the backup.

**Tests.** `RequestPermissionsTest.BackupAfterHighestVersionAdvanceIsRestorable` and `BaseValidationTest`.

**Cost.** None.
