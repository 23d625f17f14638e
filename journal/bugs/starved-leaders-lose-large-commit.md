# A large commit did not complete on nodes without CPU time

- **Found by:** A tester, which is a model (model-labelled), as a lead; then reproduced on real processes.
- **Symptom:** Three nodes shared one core with 120 busy loops. Two of five commits of 9 MiB ended with `unknown_outcome` at their timeout of 45 s,
  amid about one election a second. Small commits took at most 1.1 s. With 40 busy loops, the large ones took under 5 s.
- **Cause:** The logs show each leader replaced within about a second, while it does not run. The commit presumably needs more than one time slice,
  and each successor starts it again.
- **Workaround:** With `--lease-ms 5000` and `--min-suspicion-ms 5000`, all three such commits succeeded, in 9 to 20 s.
- **Rejected attempt:** After three epochs that each began within 2 s of the previous one, `LeaseState` stopped suspecting the holder and doubled the lease
  with each epoch, up to 16 times, for 10 s. The commit in the test then succeeded, and 429 other scenarios passed. But it works only by leaving a leader that is silent
  for longer than `--lease-ms` in place. A log replica cannot tell starvation from a series of crashes or handovers, after which a stuck leader would stay
  for up to 4.8 s instead of 300 ms. Not run on real processes.
- **Fix:** The lease now [grows on positive evidence](election-storm-on-congested-links.md): a replaced holder that proves alive. Crashes and handovers give none. Not run on real processes.
- **Test:** `StarvedLeaderTest.LargeCommitSucceedsWithDefaultLease`.
