# Verification and a forced restore misreported an uncopied import

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** `restore --verify-only --version V` exited with 0 and called V intact, although a restore refused it. Both said that the cluster had lost the range.
If the writer copied the import during `restore --force`, the restore left the range empty, and printed no warning and empty `lost_ranges`.

**Cause.** A partition did not say why it was lost. The result listed the partitions again, from a newer manifest.

**Fix.** Verification of such a version fails with `range_lost`, the messages name the import, and the result lists the partitions that the restore has skipped.

**Tests.** `test_uncopied_import_costs_only_its_range`, `test_forced_restore_reports_skipped_import_that_the_writer_copies_meanwhile`.
