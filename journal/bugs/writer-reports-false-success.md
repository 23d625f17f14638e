# The writer printed `ready` without a file, and exited with 0 while it was behind

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A row file was deleted, and a restarted writer called the archive restorable. After SIGTERM during the copy of an import, it exited with 0
and lacked 50 commits.

**Cause.** The writer looked only for extra files, and its stop always succeeded.

**Fix.** It lists the target before `ready` and every 30 s, and records a gap for each missing file. It exits with 0 only if a version that was confirmed after
the signal is restorable.

**Tests.** `ArchiveFaultTest.EachMissingFileBecomesAGapThatANewCopyEnds`, `test_writer_is_ready_only_after_it_has_replaced_missing_files`,
`test_uncopied_import_costs_only_its_range`.

**Cost.** A listing of the target every 30 s. A writer that is stopped after its cluster exits with 4.
