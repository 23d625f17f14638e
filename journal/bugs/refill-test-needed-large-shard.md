# A test of a forced refill relied on the size of a shard

- **Found by:** A model (model-labelled), in a run of the existing tests.
- **Symptom:** `test_forced_promotion_stops_before_uncopied_forced_refill` once failed, because the refill succeeded without waiting for the archive.
- **Cause:** A limit of 200,000 bytes on the writer's files was to block its copy. The test's import splits the shard, and the part that was lost held one row of 30,000 bytes.
- **Fix:** The row that is always in the lost range has 500,000 random bytes.
- **Test:** That test.
- **Cost:** None.
