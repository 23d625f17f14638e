# `--time` included later commits after a clock was behind while the writer was away

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The writer of an idle cluster was stopped, the cluster's clock was an hour behind during five commits, and the writer returned. A time
before the stop, which had given the right rows, now gave those of the last commit.

**Cause.** Such commits keep the time of the previous one. A returning writer compared only its new records with each other, and refused only times after its
archive's last time, which is later than the last commit on an idle cluster.

**Fix.** It compares the first record with the archive's stored times, and refuses the times from that of the affected commit on.

**Test.** `TimeTrackerTest.RefusesTimesOfIdleClusterWhoseClockWasBehindDuringAbsenceOfWriter`.

**Cost.** `--time` refuses the affected times; `--version` still selects them. Not measured.
