# One damaged log file made all later versions unrestorable

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The writer reported the damage at each merge, merged nothing more, and still called later versions restorable. They stayed unrestorable until
the next copy of the rows, days later.

**Cause.** A failed merge was only retried.

**Fix.** The writer checks the files of a failed merge, marks the damaged ones, and records a gap, for which it copies the rows at once. A marked file stays
listed, so its intact blocks still serve reads, and merges skip it.

**Tests.** `ArchiveFaultTest.MergesContinueAfterADamagedLogFile`, `test_running_writer_replaces_a_damaged_log_file`.

**Cost.** A copy of all rows, and a standby cluster may load them again.
