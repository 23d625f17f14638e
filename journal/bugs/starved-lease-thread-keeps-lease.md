# A leader whose `lease` thread alone lacked CPU time did not hand over

- **Found by:** A model reading the code (model-labelled).
- **Symptom:** With that thread descheduled for 29 of every 30 ms, the leader stayed. Commits succeeded, more slowly.
- **Cause:** A node measured its scheduling delay on an idle thread, so that a leader would not hand over merely because it is busy.
- **Failed attempt:** The leader also counted the lateness of that thread's own timers. `SuccessorTest.BusyLeaderKeepsLease` then failed: it occupies the same thread for as long, with work that a successor would inherit.
- **Fix:** The `lease` thread measures its own lateness, which counts only while its CPU time is below a third of the elapsed time. The idle thread is gone. The simulator now tells computing from blocking.
- **Test:** `StarvedLeaderTest.LeaderWithStarvedLeaseThreadHandsOver`.
- **Cost:** A leader that needs a whole core and gets half of one stays. Equal machines under equal contention would otherwise hand over in turn.
