# Cached `snapshot=True` reads conflicted, and delayed writers

Found by a model acting as tester (model-labelled).

- **Symptom.** Ten calls that read a hot counter with `snapshot=True`, and one cached row, had 30 conflicts. Their reservations
  delayed the counter's writers.
- **Cause.** If the reads of an attempt had several versions, all were validated.
- **Fix.** Such reads have one version, and are never validated; see [the aborted
  write](cached-snapshot-read-saw-aborted-write.md).
- **Test.** `test_snapshot_read_has_no_conflict_beside_other_reads`, in all languages.
- **Cost.** See there.
