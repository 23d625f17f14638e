# A rate-limited copy was taken for a stalled one

- **Found by:** A tester, which is a model, on real processes (model-labelled). A regression of 4f4029b.
- **Symptom:** With `--copy-rows-per-second 30` and `--dead-server-timeout 30`, a drain replaced its target 7 times and had not ended after 240 s.
- **Cause:** The copier waited 34 s after each chunk of 1,024 rows.
- **Fix:** A chunk has at most the rows of one second. The drain took about 87 s in one run, with no replacement.
- **Test:** `CopyTrafficTest.ReportsProgressAtLowRowRate`.

## With the limit in bytes

- **Found by:** A model, by reading the code.
- **Symptom:** On the simulated runtime, four chunks that each differed in all of 16 snapshots, and took 1 s for each version, looked stalled for 60 s.
  On real processes with `--copy-mib-per-second 1` and `--dead-server-timeout 30`, a rebuild of four such shards replaced a target twice, and never
  with the fix (one run each).
- **Cause:** The leader saw only `copied_bytes`, which does not change while the copier waits.
- **Fix:** The status reports that wait, and the leader counts it as progress. Only a copied chunk starts it, so a target without sources still stalls.
- **Tests:** `CopyRateLimitTest.WaitForRateLimitIsNotStall`; `ReportsStallWithoutSources` for the converse.
- **Cost:** One new field of `ShardStatus`. A target that loses its sources is replaced later, by the length of that wait.
