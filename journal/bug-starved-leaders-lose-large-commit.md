# Open: a large commit does not complete on nodes without CPU time

- **Found by:** A tester, which is a model (model-labelled), as a lead; then reproduced on real processes.
- **Symptom:** Three nodes shared one core with 120 busy loops. Two of five commits of 9 MiB ended with `unknown_outcome` at their timeout of 45 s,
  amid about one election a second. Small commits took at most 1.1 s. With 40 busy loops, the large ones took under 5 s.
- **Cause:** The logs show each leader replaced within about a second, while it does not run. The commit presumably needs more than one time slice,
  and each successor starts it again.
- **Not fixed; no code was tried.** With `--lease-ms 5000` and `--min-suspicion-ms 5000`, all three such commits succeeded, in 9 to 20 s. A lease that
  grew that far by itself would no longer replace a stuck leader within `--lease-ms`.
- **Test:** `StarvedLeaderTest.LargeCommitSucceedsWithDefaultLease`, an expected failure.
