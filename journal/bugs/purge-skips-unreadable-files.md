# `purge` succeeded while an unreadable staged file held the value

Found by a model acting as tester (model-labelled).

- **Symptom.** After one damaged byte in a staged file and an aborted import, the file outlived both the abort and the purge.
- **Cause.** The listing of staged files omitted those that do not open. A purge also ignored the `UNLISTED-*` tables that a
  recovery keeps.
- **Fix.** Such a file is listed as covering all keys. No import uses it, the end of its job removes it, and a purge waits for
  that. A purge also waits while an unlisted table exists.
- **Test.** `PurgeTest.ListsUnreadableStagedFileWithAllKeys` and `WaitsForRemovalOfUnlistedTable`.
- **Cost.** A purge can wait for the end of an import job. Not measured.
