# The only writer exited as fenced

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** It did so after S3 applied a PUT late, and while its share was unmounted.

**Cause.** Any conflict, and an empty listing, counted as another writer.

**Fix.** Only a loaded manifest with another writer's ID fences. An absent archive is an outage, and the writer now also retries through an outage at its start.

**Tests.** `ArchiveTest.DelayedWriteOfItsOwnManifestDoesNotFenceTheWriter`, `ArchiveTest.AbsentOrOlderArchiveIsAnOutage`,
`test_writer_outlasts_an_outage_at_its_start`.

**Cost.** A writer with wrong addresses, or whose archive was deleted, logs errors instead of exiting.
