# A revocation that reported `cancelled` ended its lease

Found by a model acting as tester (model-labelled).

- **Symptom.** In C#, 19 of 19 cancelled calls of `RevokeLeaseAsync` took effect.
- **Cause.** The C API completed the future at once, and the request continued. The same held for `get_outcome` and
  `acknowledge_outcomes`. A failed request to open or end a lease was also marked as retryable although it could still take
  effect.
- **Fix.** These three calls ignore a cancellation, as `delete_client` does. Such an error is retryable only if nothing can take
  effect.
- **Test.** `tests/c/scenarios.c` and `CloseTest.RevocationThatMayTakeEffectIsNotRetryable`.
- **Cost.** In C, Go and C#, a cancelled call of these three lasts until its reply or its timeout.
