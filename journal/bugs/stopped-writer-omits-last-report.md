# An import failed although the stopping writer had copied its rows

**Found by** a model acting as tester (model-labelled), on real processes. The [wait for archive writers](acknowledged-import-dies-with-cluster.md) introduced it, so no release has it.

**How it showed.** The writer got SIGTERM during the copy of an import, completed it and exited with 0. The import waited for its `--timeout`, and exited with 3.

**Cause.** The writer stopped as soon as its archive was complete, before its next periodic report to the leader.

**Fix.** After a signal, the writer also waits until the leader has acknowledged a report of that version, within the same 10 s.

**Test.** `test_repeated_import_succeeds_if_the_writer_completes_the_copy_after_sigterm`.

**Cost.** A stop can take one more report interval of 250 ms, or the rest of the 10 s if the leader fails just then. Not measured.
