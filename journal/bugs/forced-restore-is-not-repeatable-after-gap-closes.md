# A forced restore could not be repeated after its gap had closed

**Found by** a model acting as tester (model-labelled), by inspection, and then reproduced on real processes.

**How it shows.** `restore --force` of a version inside an import's gap is killed after the publication of its rows and before its last step. The writer then copies that import.
Each repetition fails with "the cluster is not empty", and the cluster keeps refusing clients. It has served no row, so a restore into a new cluster loses nothing.

**Cause.** The fingerprint of such a restore covers the archive's partitions, which the copy changes. The repetition therefore does not recognize the published job, and finds rows in the cluster.

**Fix.** If the incomplete restore has a published job with another fingerprint, the repetition imports its own rows in place of those. Running only the last step would report no lost range, although the cluster lacks it.
The leader already fences the replacement: it reserves and publishes the whole key space only while the restore is incomplete, and the reservation rejects all commits.

**Tests.** `test_forced_restore_is_repeated_after_its_gap_has_closed`. `test_forced_restore_is_repeated_after_its_publication` is its control.

**Cost.** Such a repetition sends all rows again, and needs disk space for a second copy. If the first command is still alive and completes the restore meanwhile, the repetition aborts its job and fails.
If it is killed before that, `restore --abort` must free the key space.
