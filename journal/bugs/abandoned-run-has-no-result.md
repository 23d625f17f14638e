# A cancelled `run` without a cache had no result and no ID

Found by a model acting as tester (model-labelled).

- **Symptom.** Its commit could take effect, and the caller had no way to find out. Nor could a binding end the call at its
  timeout while the function ran.
- **Cause.** `wait_for_run_end` existed only for cached sessions, and the library acknowledged the outcome by itself.
- **Fix.** The attempts of a run share a `RunCall` with its final result. `abandon_run` makes that `unknown_outcome` with the ID
  if a commit is in flight, and otherwise `cancelled`, after which nothing is sent.
- **Test.** `RunTest.AbandonedRun*`, `FirstAttemptReportsSuccessOfLaterOneAfterClose` and
  `RunEndsAtTimeoutWhileFunctionIsRunning`.
- **Cost.** As after a timeout, the outcome of such a commit stays stored until the caller acknowledges it, and its generated ID
  is not used again.
