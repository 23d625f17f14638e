# A step of all clocks expired the archive's history

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The writer's and the table servers' clocks were 40 days ahead for 35 s. Afterwards a version of a minute ago was gone.

**Cause.** Expiry used the lower of two wall clocks, which can share one time server.

**Fix.** The manifest stores an expiry time. It follows the commit time, but at most 10% faster than the log's history time, which is monotonic.

**Tests.** `ClockStepTest`, `test_step_of_all_clocks_expires_nothing_and_hides_no_lag`.

**Cost.** After an outage of the cluster, files stay longer by its duration, until the expiry time has caught up.
