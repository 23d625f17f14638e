# Nothing read an archive's files again

- **Symptom.** A damaged row file, or a log file after its last merge, was found only by a restore or by `restore --verify-only`, possibly after the loss of the cluster.
- **Fix.** The writer reads every file four times in each retention period, which is as often as it copies the rows, and treats a damaged one like a missing one.
  The manifest holds its position, so restarts do not starve old files. A pass goes from new to old: in the other order, a young archive grows faster than the pass advances.
- **Tests.** `test_running_writer_finds_a_damaged_row_file` and `ArchiveFaultTest.ScrubReachesEveryFileThroughRestartsAndNewFiles`.
