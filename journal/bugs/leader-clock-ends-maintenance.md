# A step of the leader's clock ended a maintenance

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** The leader's clock was one day ahead for 2 s. A maintenance of six hours ended for good, and the stopped server was rebuilt.
- **Cause:** Its end was set and compared by the leader's own wall clock.
- **Fix:** Both use the median of the log members' clocks, as the times of commits do.
- **Test:** `WrongClockOfLeaderEndsNoMaintenance`.
- **Cost:** None. A wrong clock on most log members still ends it early.
