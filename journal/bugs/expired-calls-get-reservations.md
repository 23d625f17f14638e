# Slow calls that had timed out starved fast calls

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** With six functions of 0.8 s on one key and timeouts of 5 s, 50 to 73% of the fast calls failed. None did at
  ab035b7, where slow functions reserved nothing.
- **Cause:** The leader knew no deadline, and granted a reservation to a commit whose call had ended. It expired without a
  cooldown.
- **Fix:** A commit that was held until its `timeout_ms` gets no reservation, and a client returns one that it has no time to use.
  A cooldown follows every reservation, however it ends.
- **Tests:** `ExpiredSlowCallsStarveNoFastCall`, `CallsBeyondCapacityKeepCommitting`, `CooldownFollowsExpiredReservation`.
  `ExpiresAtMaximumDuration` had asserted the absence of that cooldown, and now asserts its exact end.
- **Cost:** See the [sweep](../hot-keys.md#sweep-of-mixed-loads).
