# `archive_lag_seconds` stayed 0 after a clock step

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After the cluster's clock had been an hour ahead, the metric was 0 through 20 s in which nothing was archived.

**Cause.** It was the wall clock minus a stored time, which was in the future.

**Fix.** It is the monotonic time since the newest confirmation whose version is restorable.

**Tests.** `test_step_of_all_clocks_expires_nothing_and_hides_no_lag`.

**Cost.** None.
