# An aborted import made an empty cluster refuse a full restore

Found by a model acting as tester (model-labelled). It is a regression of [the records of staged parts](repeated-import-applies-twice.md), and was never released.

- **Symptom.** After a fully staged import had failed, `restore` said that the cluster held outcomes or sessions.
- **Cause.** The records of its parts stay, and the check for an empty cluster counted every system row.
- **Fix.** It skips those records, which the restore replaces. A published part has other records, so it still counts.
- **Test.** `test_aborted_import_leaves_cluster_empty_for_a_restore`.
- **Cost.** One read for each such record. Not measured.
