# Open: a leader whose `lease` thread alone lacks CPU time does not hand over

- **Found by:** A model reading the code (model-labelled).
- **Symptom:** With that thread descheduled for 29 of every 30 ms, the leader stays. Commits succeed, more slowly.
- **Cause:** A node measures its scheduling delay on an idle thread, so that a leader does not hand over merely because it is busy.
- **Why it stays:** It breaks no promise. A thread that is stuck for the lease duration is replaced, and so is a leader on a starved machine. The thread runs at a raised priority where that is permitted,
  so this case needs an affinity or a quota for that one thread. A fix would read its time in the run queue from `/proc/thread-self/schedstat`. That was not attempted.
- **Test:** `StarvedLeaderTest.ExpectedFailureLeaderWithStarvedLeaseThreadHandsOver`.
