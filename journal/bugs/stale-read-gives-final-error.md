# A `run` reported an invalid call that resulted from a stale read

Found by a model acting as tester (model-labelled).

- **Symptom.** A function read an outdated bound, passed an inverted range to `clear_range`, and ignored the result. Without a cache,
  about 480 of 2,000 calls failed with a final `invalid_argument`, although the function was valid in the current state.
- **Cause.** `RunStep` reported an ignored invalid call, or an excessive size, without validating the reads.
- **Fix.** It validates them as for a failed function, and repeats the function if they are stale. An attempt without a snapshot fails at once.
  None of 2,000 calls failed, with 411 stale attempts.
- **Tests.** `ReportsIgnoredInvalidCallOnlyIfReadsAreCurrent`, `ReportsExcessiveSizeOnlyIfReadsAreCurrent`.
- **Cost.** Such an error waits for the reads in progress and one round trip to the leader. During an outage, `run` reports that failure instead.
