# A repaired log segment made the next start discard the whole log

- **Found by:** A model acting as tester (model-labelled), on real processes, in the review of [the repair](old-log-damage-stays-unrepaired.md).
- **Symptom:** A member had received uncommitted records across a segment boundary, and a later leader had replaced them. `scrub` repaired the earlier segment, and the
  cluster was healthy. After the loss of another member, a restart recovered an empty log, and no leader was elected.
- **Cause:** A rewritten segment omits replaced records. The next file still began with the rest of them, and recovery takes a gap for the start of a new log.
- **Fix:** A rewrite also replaces the following segments that begin with replaced records, or hold only such records, in the same manifest write.
- **Test:** `RewriteLeavesNoGapBeforeReplacedRecords`, and `RewritesOfSegmentsChangeNoRecord`, which adds rewrites to the random faults of the storage.
- **Cost:** Such a repair holds more than one segment in memory.
