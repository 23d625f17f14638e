# Open: a `run` on several separately contended keys starves

- **Found by:** A tester, which is a model, on real processes (model-labelled). Earlier releases have it too.
- **Symptom:** 8 clients compete for each of two keys, and a function that writes both reaches its timeout of 30 s.
- **Cause:** While one key's reservation holds the request, a younger token reserves the other key. It passes only if both are free at once.
- **Reverted attempt (bed1107):** A request that had been held was not held again for a younger owner. In one run of the tester's script,
  the slowest such calls took 4.2 to 7.8 s for 2, 8 and 12 keys. But it [starved functions on one key](bug-run-on-one-hot-key-starves.md),
  which is the more common load.
- **Failed attempt:** Applying that rule to new requests too made a call in `ManySlowFunctionsAllCommit` fail.
- **Test:** `HotKeyLoadTest.RunOnTwoSeparatelyContendedKeys`, an expected failure.
