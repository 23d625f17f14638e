# Open: a retry loop around `begin` and `commit` starves on a hot key

- **Found by:** A model reading the code (model-labelled).
- **Symptom:** A transaction of 100 ms loses all of 20 attempts against two fast clients. Each commit ends promptly with `conflict`.
- **Cause:** Only `run` tells the library which transactions are attempts of one call, so only it gets turns and reservations.
- **Not fixed; no code was tried.** The documents promise those for `run` alone. A reservation after a plain commit's conflict would delay
  other writers for an attempt that may never follow.
- **Test:** `RetryLoopWithoutRunCommitsAgainstFastClients`, an expected failure.
