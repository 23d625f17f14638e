# A long reservation failed the calls with a short timeout

- **Found by:** A model, with the [sweep](../hot-keys.md#sweep-of-mixed-loads); the find is model-labelled.
- **Symptom:** Beside three functions of 1.5 s, 50 of about 1,000 fast calls with a timeout of 1 s ended with `unknown_outcome`.
  None did under the rules of 7d41fee.
- **Cause:** Reservations had grown from 500 ms to 2 s, and held a commit whatever its timeout.
- **Fix:** A reservation of over 500 ms releases a commit 25 ms before its `timeout_ms`, which is about 275 ms before the call's timeout.
- **Test:** `LongReservationFailsNoCallWithShortTimeout`.
- **Cost:** The released write ends the reservation, so the slow function loses, as it did at 7d41fee. One of the two must fail,
  except within those 275 ms: a function of 800 ms used to commit beside writers with a timeout of 1 s.
  `FunctionThatOutlastsTimeoutOfWritersCommits` is the expected failure.
- **Open:** A reservation of up to 500 ms still outlasts a shorter timeout (`TimeoutBelowShortReservationFailsNoCall`). Releasing
  those commits too was tried. It starved a function of 350 ms beside writers with a timeout of 500 ms, where every call of 7d41fee
  succeeds. The commits of a cached session carry no timeout of their call, so the fix does not apply to them.

**Present tests.** 263d1d42 [orders contended runs by age](../wound-wait.md). `HotKeyLoadTest.LongReservationFailsNoCallWithShortTimeout`,
`ExpectedFailureFunctionSlowerThanTimeoutOfWritersCommits`.

## No rule satisfies both sides

In that test, the slow function reads the key, waits 1.2 s, and writes it. It commits only if no other write to the key commits in between (P2).
Each fast client starts a call at most 50 ms after its previous one has ended, and that call must commit within 1 s. So every interval of over 1.05 s contains a commit of that client, or the failure of one of its calls.
The fast call cannot be ordered before the slow one instead, because both read and write the key, and it cannot be acknowledged before it is decided. One of the two must therefore fail.
The slow one does, since it ends with a known outcome and fails only one call.
