# A `run` on several separately contended keys starved

- **Found by:** A tester, which is a model, on real processes (model-labelled). Earlier releases have it too.
- **Symptom:** 8 clients competed for each of two keys, and a function that wrote both reached its timeout of 30 s.
- **Cause:** While one key's reservation held the request, a younger token reserved the other key. It passed only if both were free at once.
- **Fix:** A request that has been held is not held again for a younger owner. It conflicts, reserves, and adds its other keys at the next conflict.
  In one run of the tester's script, the slowest such calls took 4.2 to 7.8 s for 2, 8 and 12 keys.
- **Failed attempt:** Applying that to new requests too made a call in `ManySlowFunctionsAllCommit` fail.
- **Test:** `HotKeyLoadTest.RunOnTwoSeparatelyContendedKeys`.
- **Cost:** In 12 simulated mixes of one-key and several-key functions of up to 1 s, no call failed; before, calls failed in three. Single groups
  committed up to a third less, and the slowest call of one rose from 19.5 to 25.7 s.
