# An import succeeded unarchived after a pause of the leader

**Found by** a model acting as tester (model-labelled), on real processes, in a review of the [wait for archive writers](acknowledged-import-dies-with-cluster.md).

**How it showed.** The leader was paused for 11 s after an import's commit, and kept its role. The import exited with 0 while none of its rows was restorable, beside a healthy writer.

**Cause.** The leader counted its own pause as the writer's silence, and the importer's query arrived before the writer's next report.

**Fix.** The leader notes the time at each query and each planning interval. Of the time between two of those, at most 1 s counts as silence.

**Test.** `ArchiveRegistryTest.PauseOfLeaderDoesNotExpireReports`.

**Cost.** None is expected; not measured.
