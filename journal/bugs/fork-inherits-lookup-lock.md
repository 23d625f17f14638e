# A forked child waited for threads of its parent

Found by a model acting as tester (model-labelled).

- **Symptom.** A worker that was forked soon after `connect` with host names never connected. A future that was pending at the
  fork never completed in the child.
- **Cause.** The child inherited glibc's locks from a `getaddrinfo` in progress, and has no thread that completes a future.
- **Fix.** `fork` waits for the lookups in progress, and none starts meanwhile. A pending future yields `closed` in the child.
- **Test.** `NameResolutionTest.ForkWaitsForLookupUpToItsLimit`, `ThreadTest.PendingFutureFailsInForkedChild`.
- **Cost.** While a name server does not answer, `fork` waits about 1 s and then proceeds. A lookup that takes a lock at just
  that moment is not covered.
