# With slow log syncs, a limit on the bytes in flight turned a burst of commits into an outage

- **Found by:** A tester, which is a model (model-labelled), in the review of [a fix](saturated-leader-delays-takeover.md). No release has the bug.
- **Symptom:** With syncs of 1 s, 180 of 200 simultaneous commits of 200 kB failed. 0.3.0 committed all in 17 s.
- **Cause:** The leader had in flight at most 256 KiB plus what the log had committed in 200 ms or one round trip. By reading, that limit grew by only 256 KiB in each slow round trip, and a longer one reset it.
- **Fix:** The limit is removed.
- **Test:** `ColdLeaderTest.BurstOfCommitsNeedsFewSlowSyncs`. With the limit, its commits time out.
- **Cost:** A takeover again waited for the appends in flight, until [a limit that ignores syncs](takeover-waits-for-appends-in-flight.md) followed.
