# A killed repetition of a forced restore blocked all commits

Found by a model acting as tester (model-labelled), in 3 of 3 runs.

- **Symptom.** A first `restore --force` is paused before its last step, and the archive's gap closes. A second one reserves all keys and is killed. The first then succeeded, but every commit timed out until `restore --abort`. No row was lost.
- **Cause.** The last step ignored an active job over all keys.
- **Fix.** The record that completes a restore aborts every active job. The leader already refused a later one. A promotion does the same, since `promote` could be killed before it had aborted the follower's job.
- **Tests.** `test_killed_concurrent_repetition_blocks_no_commit` and `ImportStepsTest.EndOfRestoreAndPromotionAbortActiveJob`.
- **Cost.** None is known. The aborted job could not have been published.
