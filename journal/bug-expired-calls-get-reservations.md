# Slow calls that have timed out starve fast calls (open)

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** With six functions of 0.8 s on one key and timeouts of 5 s, 50 to 73% of the fast calls failed. None did at
  ab035b7, where slow functions reserved nothing.
- **Cause:** The leader knows no deadline, and grants a reservation to a commit whose call has ended. It expires without a
  cooldown.
- **Fix:** In the tester's build, a cooldown after each expiry left 1 or 2 failures of about 1,100. It has not been tested
  further.
- **Test:** `ExpiredSlowCallsStarveNoFastCall`, expected to fail.
- **Cost:** None yet.
