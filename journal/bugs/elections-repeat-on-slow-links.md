# Elections repeated while round trips to the log took about 1 s

- **Found by:** A tester, which is a model (model-labelled), on real processes.
- **Symptom:** At round trips of 0.5 to 1.2 s, three of four runs had 10 to 13 elections in 20 s, and 14 to over 20 s without a commit. 0.3.0 commits nothing there.
- **Causes:** Four waits were shorter than one round trip: the suspicion, the candidate's wait for the recheck, the lease until the first reply, and a new leader's wait for the reports of the nodes.
  Each failure led to a candidate that was no standby, and that needed new connections, which take two round trips and time out.
- **First fix:** A log replica ignores suspicions while the median round trip of its probes exceeds half of the lease. In the simulator, the epochs in 40 s fell from 17 to 10.
- **Failed attempts:** A longer lease early in an epoch, reporting no silence in its first round trips, and a lease of three round trips with 30 s for the replay each left 4 or more epochs. They tried to rescue the later candidates.
- **Fix:** The first standby must succeed, so each wait follows a measured round trip. A replica suspects a holder only if [other processes answer faster](../false-elections.md). A candidate waits twice as long as its first grant took, and renews its grants during the recheck.
  A holder asks for a lease of two round trips, up to 2.4 s, which it counts in its own ticks, so that its pauses extend nothing. It waits two more round trips for silent nodes.
- **Test:** `CongestedLogTest.LeaderKeepsLeaseAtRoundTripOfOneSecond` has one epoch in each of 8 seeds, and the successor serves 4 s after the kill. It was not repeated on real processes.
- **Cost:** On such links, replacing a silent leader takes up to 2.4 s. A node without open connections still cannot join at that round trip.
