# Open: a killed repetition of a forced restore blocks all commits

Found by a model acting as tester (model-labelled), in 3 of 3 runs.

- **Symptom.** A first `restore --force` is paused before its last step, and the archive's gap closes. A second one reserves all keys and is killed. The first then succeeds, but every commit times out until `restore --abort`. No row is lost.
- **Cause.** The last step ignores an active job over all keys.
- **Not attempted.** The leader would have to end that job with the step, and to refuse a later one.
- **Test.** `test_killed_concurrent_repetition_blocks_no_commit`, an expected failure.
