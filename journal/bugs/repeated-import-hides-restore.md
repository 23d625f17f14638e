# A repeated import reported success after a restore had removed its rows

Found by a model acting as tester (model-labelled), on real processes.

- **Symptom.** `restore --lost-shards --force` left out 499 of 2,000 imported rows. The repeated import printed 2,000 rows, and exited with 0. So it did after a prefix restore had undone it.
- **Cause.** Only [later imports](repeated-import-hides-later-import.md) left a record, and any row in the prefix counted as proof of the import.
- **Fix.** A system row records the version and the range of each prefix restore, and of each refill that is not exact. A repetition reads those after its publication, and fails if one overlaps its prefix.
- **Tests.** `test_repeated_import_fails_after_forced_refill_has_omitted_its_rows`, `test_repetition_fails_after_some_of_its_rows_are_restored` and `PublishedPartsTest.PrefixRestoreRecordsOnlyItsRangeAndFollowerRecordsNothing`.
- **Cost.** Each such job keeps a row forever, from cluster version 4 on. A repetition makes two more round trips, and also fails if the restore has kept its rows.
