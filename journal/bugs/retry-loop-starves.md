# Open: a retry loop around `begin` and `commit` starves on a hot key

- **Found by:** A model reading the code (model-labelled).
- **Symptom:** A transaction of 100 ms loses all of 20 attempts against two fast clients. Each commit ends promptly with `conflict`.
- **Cause:** Only `run` tells the library which transactions are attempts of one call, so only it gets turns and reservations.
- **Rejected attempt:** Every plain commit asked for a reservation of 300 ms, under one token for each `Database`. The test's loop then committed. But the library cannot know
  whether another attempt follows. Beside clients that gave up after one conflict, one every 0.4 s, two fast clients committed 1,298 times in 10 simulated seconds instead of 4,396.
  The documents promise reservations for `run` alone.
- **Test:** `RetryLoopWithoutRunCommitsAgainstFastClients`, an expected failure.

This breaks no promise: each attempt is rejected rightly, and the manual prescribes `run` for contended keys. A reservation is right only if another attempt follows,
and a caller that retries sends the same requests as one that gives up, until after the moment at which the leader must decide.
