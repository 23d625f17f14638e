# `bench` did not notice a lost trade, deposit or use of an item

- **Found by:** A model that read the code as a tester; the find is model-labelled.
- **Symptom:** Those actions conserve gold and items, so verification passed without them. The errors of long transactions were
  ignored.
- **Cause:** Only the state counters depended on the acknowledged commits.
- **Fix:** Each action computes its change of a sum of row hashes, which verification compares with the rows. The rows of the
  workload are unchanged. A long transaction that conflicts, or fails in a way that no fault explains, fails the run; that part
  has no test, since a correct cluster does not do so.
- **Test:** `test_lost_deposit_fails_verification`.
- **Cost:** Up to six row hashes for each action, in the load generator. Data sets that an earlier release created have no
  checksum.
