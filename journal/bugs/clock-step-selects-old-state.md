# After a clock step, `--time` selected an older state

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The cluster's clock was an hour ahead for 2 s, or the writer's was and the writer died. A later time then gave earlier rows, and a prefix
restore deleted newer items.

**Cause.** Commit times never decrease, so they stood still in the future. The archive's last time came from the writer's clock.

**Fix.** The leader reports the log members' clock, and all stored times come from it. `TimeTracker` compares it with the writer's monotonic and wall clocks,
and the commits of an absent writer with the history time. It records the affected times, which readers refuse.

**Tests.** `ClockStepTest` (30 combinations against the true times), `TimeTrackerTest`, `test_step_of_all_clocks_expires_nothing_and_hides_no_lag`.

**Cost.** The affected times are refused for as long as the clock was ahead, and steps of up to 2 s are not detected.
