# A cached `snapshot=True` read was older than a finished watch

Found by a model acting as tester (model-labelled).

- **Symptom.** Over half of the reads that followed `watch.wait()` returned the value from before the change.
- **Cause.** The cache lags, and nothing validated the read.
- **Fix.** The servers answer such reads; see [the aborted write](cached-snapshot-read-saw-aborted-write.md).
  `get_cached_snapshot` had the same fault, and now waits until its ranges have reached the results of the watches that overlap them.
- **Test.** `CachedSessionTest.SnapshotReadIsNoOlderThanWhatItsClientHasSeen`, and
  `test_snapshot_read_is_as_new_as_a_finished_watch` in all languages.
- **Cost.** See there.
