# A slow function held its session's unrelated commits for up to 8 s

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** Blind writes to another key reached a timeout of 5 s. A regression of f92b58d.
- **Cause:** `try_hold_successor` had no deadline of its own. Deadlines were also checked only between reservations, so a hold
  could last 10 s.
- **Fix:** A successor has a deadline of 2 s, and lowers those of its predecessors to it. A timer enforces them. The released
  slow call keeps its queue position for its next attempt.
- **Test:** `UnrelatedSessionCommitIsHeldOnlyBriefly`.
- **Cost:** The slow functions of a busy session run more often, and can miss a turn meanwhile. In one simulated load, the slowest
  took 19.4 s instead of 13.6 s.
