# An import failed because the row disk of one replica hung

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** Each sync of one server took 1,000 s. An import of 100 rows failed with `timeout`, although it continues without a replica that is slow or down.

**Cause.** Only completed files could prove a replica slow, and the server stayed connected.

**Fix.** A server on which one staging operation, or one write of the log's records, has taken 10 s answers its waiting and new staging requests with `io_error`.
The importer reports a server that gives this error as slow, in every phase. The leader still keeps two replicas of each shard, and the importer waits for those as long as before.

**Tests.** `ImportTest.ContinuesWithoutReplicaWhoseDiskHangs`, `ImportTest.PublishesWithoutReplicaWhoseDiskHangsDuringMerge`, `ImportTest.WaitsWhileAllDisksHang`.

**Cost.** A replica that stalls once for 10 s copies its rows after the publication. An import whose writes keep failing with `io_error` takes 50 s longer to fail.
