# The cooldown after a reservation made slow calls time out

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Ten clients repeated a function of 0.3 s on one key, and 5 to 11 calls a minute reached their timeout of 10 s.
  This was a regression of the [cooldown](bug-slow-functions-starve-fast-calls.md).
- **Cause:** The head of the queue was past its hold deadline, so it bypassed the cooldown. It therefore got no reservation,
  and its next attempt joined the end of the queue.
- **Fix:** A cooldown holds such a commit too, and extends the deadline by its remaining time. The extensions stop once they
  total 2 s, because the cooldowns of different ranges can overlap indefinitely. The slowest call of that load took 4.0 s in one run.
- **Test:** `HotKeyTest.CooldownsStarveNoneOfTenSlowFunctions`.
- **Cost:** The commit of a slow function can be held about 2 s longer.
