# The loss of the cluster during the copy of an import cost all later commits

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** 50 commits to other keys were in the archive's log, and none was restorable. This was a known issue.

**Cause.** An open gap ended the restorable interval for all keys, although it concerns one range.

**Fix.** The reader also accepts the versions inside an import's gap, and reports only the imported range as lost. `scan --backup` and `restore --prefix` read
other keys at the newest version, and a full restore needs `--force`, which leaves that range empty. The import's command
[succeeds only after the copy](acknowledged-import-dies-with-cluster.md).

**Tests.** `ArchiveFaultTest.OtherRangesAreRestorableAfterAnUncopiedImport`, `test_uncopied_import_costs_only_its_range`.

**Cost.** While an import is copied, a full restore without `--version` is refused and names the last whole version. `--part` cannot restore a version inside a
gap.
