# A forced restore cannot be repeated after its gap has closed (open)

**Found by** a model acting as tester (model-labelled), by inspection, and then reproduced on real processes.

**How it shows.** `restore --force` of a version inside an import's gap is killed after the publication of its rows and before its last step. The writer then copies that import.
Each repetition fails with "the cluster is not empty", and the cluster keeps refusing clients. It has served no row, so a restore into a new cluster loses nothing.

**Cause.** The fingerprint of such a restore covers the archive's partitions, which the copy changes. The repetition therefore does not recognize the published job, and finds rows in the cluster.

**Why it is open.** No fix was attempted. Running only the last step would report no lost range, although the cluster lacks it. Replacing the rows needs a fence against the first command's last step, which would let clients commit meanwhile.

**Tests.** `test_forced_restore_is_repeated_after_its_gap_has_closed` is an expected failure. `test_forced_restore_is_repeated_after_its_publication` is its control.
