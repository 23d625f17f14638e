# A cancelled or abandoned claim left an actor with a live owner and no session

Found by a model acting as tester (model-labelled).

- **Symptom.** It happened if an asyncio timeout fired after the claim had landed, and after a `break` from `OpenSessions` in C#.
- **Cause.** The binding dropped the session, and a dropped session keeps its owner for a takeover.
- **Fix.** Python, C and C# close each session and lease that the application has not received. Closing `open_sessions` also stops
  its openings in progress.
- **Test.** `test_claim_that_lands_before_its_cancellation_is_released`,
  `test_closing_open_sessions_releases_the_sessions_that_it_has_not_yielded`, and `tests/c/scenarios.c`.
- **Cost.** None.
