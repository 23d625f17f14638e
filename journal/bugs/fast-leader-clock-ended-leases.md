# A fast clock of the leader ended healthy owner leases

Found by a seed of the simulator, and raised again by a model acting as tester (model-labelled).

- **Symptom.** A leader whose clock ran 2.5 or more times too fast fenced engines that renewed in time.
- **Cause.** Only the leader's clock measured a TTL.
- **Fix.** The intervals between the nodes' heartbeats show how fast the leader's clock runs against those of most nodes. The counted time
  is divided by that rate, if it is above 1.
- **Test.** `OwnerLeaseTest.FastClockOfLeaderEndsOnlyDeadEnginesLease`.
- **Cost.** While most nodes send their heartbeats late, a dead engine's lease lasts longer in proportion. If most nodes' clocks are fast,
  the TTL is still shorter.
