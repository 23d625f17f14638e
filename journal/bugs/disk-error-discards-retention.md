# One failed sync discarded a member's whole log retention

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** The syncs of each member failed for 0.5 s in turn, on disks with free space. A change feed then got `transaction_too_old`, and the
  archive had a gap.
- **Cause:** Any disk error set the retention to 0 for an hour, so that a full disk would recover.
- **Fix:** Only `out_of_space` overrides the retention, from a write or from the allocation of the next segment. Each such failure releases the oldest
  segment, unless a trim has followed the failed attempt. No timer remains, so the log grows again as soon as there is space.
- **Test:** `FailedWritesAndSyncsDiscardNoRecord`, `FullDiskDiscardsOnlyWhatNewRecordsNeed`.
- **Cost:** A full log disk stays nearly full. On a disk that it shares with the rows, the log keeps its part instead of giving all of it up.
