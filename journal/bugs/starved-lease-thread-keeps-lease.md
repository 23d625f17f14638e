# Open: a leader whose `lease` thread alone lacks CPU time does not hand over

- **Found by:** A model reading the code (model-labelled).
- **Symptom:** With that thread descheduled for 29 of every 30 ms, the leader stays. Commits succeed, more slowly.
- **Cause:** A node measures its scheduling delay on an idle thread, so that a leader does not hand over merely because it is busy.
- **Why it stays:** It breaks no promise. A thread that is stuck for the lease duration is replaced, and so is a leader on a starved machine. The thread runs at a raised priority where that is permitted,
  so this case needs an affinity or a quota for that one thread.
- **Failed attempt:** The leader also counted the lateness of that thread's own timers. The test then passed, but `SuccessorTest.BusyLeaderKeepsLease` failed. It blocks the same thread for the same 29 of 30 ms, as work that a successor would inherit.
- **Not built:** Only the thread's time in the run queue tells the two apart, and the simulator has none. That time is also high for every busy leader on contended machines, which would then hand over in turn.
- **Cost:** Nothing was changed. Commits stay slow while that thread is starved.
- **Test:** `StarvedLeaderTest.ExpectedFailureLeaderWithStarvedLeaseThreadHandsOver`.
