# A panic in a Go handler ended the process

Found by a model acting as tester (model-labelled).

- **Symptom.** The caller of `Consume` could not recover a handler's panic. After `runtime.Goexit` in a handler, `Consume` never returned.
- **Cause.** Each handler has its own goroutine, which reported its end only on a normal return.
- **Fix.** A deferred function logs either as a failed attempt, as the other languages do with an exception, and releases the claim.
- **Test.** `TestPanicOrGoexitOfAHandlerFailsOnlyItsAttempt`.
- **Cost.** None known. Not measured.
