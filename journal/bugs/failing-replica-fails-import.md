# An import failed because one replica could not write, or was unreachable from the importer

**Found by** a model (model-labelled), in a review of [the fix for a hanging disk](import-waits-for-hanging-disk.md), and reproduced in the simulator.

**How it showed.** Each staged write of one server failed with `io_error`, or only the importer's connections to it failed. The import ended with `timeout`, although two replicas worked.

**Cause.** The leader omits only a server that is down for itself. The importer reported only an `io_error` of a request without a relay, and such requests write nothing.

**Fix.** After a failed write, a server refuses all staging requests with that error for 3 s, which identifies it to the importer, also if another server was copying the file.
The importer also reports a server that fails all its requests while others serve theirs for 10 s. The leader still keeps two replicas of each shard.

**Tests.** `ImportTest.ContinuesWithoutReplicaWhoseWritesFail`, `ImportTest.PublishesWithoutReplicaThatCannotStoreCopiedFiles`, `ImportTest.ContinuesWithoutReplicaThatOnlyImporterCannotReach`,
`ImportTest.PublishesWithoutReplicaThatOnlyImporterCannotReach`. `ImportTest.KeepsAllReplicasAfterImporterHasReachedNone` guards against reporting healthy servers.

**Cost.** A replica with one failed write copies its rows after the publication. A replica without free space still stops the import, as documented.
