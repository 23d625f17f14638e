# Open: elections repeat while round trips to the log take about 1 s

- **Found by:** A tester, which is a model (model-labelled), on real processes.
- **Symptom:** At round trips of 0.5 to 1.2 s, three of four runs had 10 to 13 elections in 20 s, and 14 to over 20 s without a commit. 0.3.0 commits nothing there.
- **Cause:** The suspicion timeout is at most the lease, so each probe was late. A holder that is replaced on suspicion before its lease lapses does not start [the extension](election-storm-on-congested-links.md). Further causes were not traced.
- **Partial fix:** A log replica ignores suspicions while the median round trip of its probes exceeds half of the lease. In the simulator, the epochs in 40 s fell from 28 to 4 at a round trip of 0.35 s, and from 17 to 10 at 1 s.
- **Attempts:** Neither a longer lease in the first 10 s of an epoch nor reporting no silence in its first round trips reduced the elections by itself.
- **A later attempt** kept the lease at three round trips of the election, and allowed the replay 30 s. The epochs at 1 s fell from 7 to 10 to between 4 and 6, in four seeds. In the traced one, the winner never served. The trace shows three more causes:
  candidates start 15 to 100 ms apart, and split the first elections; a new connection needs two round trips, but a follower of the log waits only 1.6 s; and leaders hand over because they reach no other node, whose connections wait only 1 s.
  Longer timeouts there would slow down every recovery from a partition, so none of this was kept.
- **Tests:** `CongestedLogTest.ElectionsEndWhenRoundTripExceedsSuspicionTimeout` passes. `CongestedLogTest.LeaderKeepsLeaseAtRoundTripOfOneSecond` is an expected failure.
- **Cost:** On such links, only the expiry of its lease replaces a silent leader.
