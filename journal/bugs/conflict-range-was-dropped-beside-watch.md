# A conflict range was dropped if a run's only read was a pending watch

Found by a model acting as tester (model-labelled).

- **Symptom.** By reading: `add_read_conflict_range` had no effect in such a `run`, although the watch reads.
- **Cause.** The ranges were merged when the function returned, before the read had chosen a version.
- **Fix.** They are merged after the reads have ended.
- **Test.** `CachedSessionTest.ConflictRangeCountsIfOnlyReadIsPendingWatch`.
- **Cost.** None.
