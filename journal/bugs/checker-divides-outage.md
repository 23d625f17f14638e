# The history check missed an outage of 14 s

- **Found by:** A tester, which is a model; the find is model-labelled.
- **Symptom:** `chaos check` reported P5 as held, with a longest outage just below 10 s.
- **Cause:** Every first report of a commit counted as service, also one that a node without a leader read from the stored rows.
- **Fix:** Within every 10 s, some write must be both sent and acknowledged. The report lists every excluded interval, and an
  excluded snapshot counts as no check.
- **Test:** `LateReportOfEarlierCommitDoesNotDivideOutage` and `ExcludedSnapshotIsReportedAndCountsAsNoCheck`.
- **Cost:** None.
