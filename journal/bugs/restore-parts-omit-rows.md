# A restore in parts omitted rows after the writer had replaced a row file

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** One part of a restore failed at a damaged file, and the other was staged. The writer copied that range again, and the repeated part exited with 0. The cluster served 577 of 1,001 rows.

**Cause.** Each part selects partitions by their index. On an idle cluster, the new files have the same version and other bounds, so some partitions belonged to neither part.
The fingerprint covered the partitions only inside a gap, and nothing failed if two parts had different ones.

**Fix.** The fingerprint of a restore from an archive always covers its partitions. A part fails if another has a different one, which it checks before it begins and again once it is registered.
A restore without parts starts its job again instead.

The same change of partitions made a resumed first load of a follower retry forever, because its servers held the staged files of both attempts. The new fingerprint ends that too.
A prefix restore and a follower's reload have their version as their fingerprint. For them, more staged rows than the parts have now abort the job, so that the next attempt starts without them.

**Tests.** `test_part_is_refused_after_writer_has_replaced_row_files`, `ImportTest.SurplusRowsOfEarlierAttemptAreInvalidInput`.

**Cost and limits.** Such a restore needs `--abort` and all its parts again. The parts of one restore from an archive must all be of 0.3.0 or all of a later release, and a restore that 0.3.0 began sends its rows again.
