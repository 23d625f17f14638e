# A paused client aborted when it resumed

Found by a model acting as tester (model-labelled).

- **Symptom.** A process that was stopped while it opened cached sessions, for longer than their timeout, ended with `std::out_of_range`.
- **Cause.** Several requests expired in one scan. The callback of one cancelled another, as the loader of cached ranges does with abandoned
  reads, and the scan then looked that request up.
- **Fix.** The scan skips a request that has ended. The dispatcher's other loop that runs callbacks did so already.
- **Test.** `ConnectionTest.CallbackOfExpiredRequestMayCancelAnotherExpiredRequest`.
- **Cost.** None.
