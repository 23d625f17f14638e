# Open: each step of a takeover waits for the appends in flight

- **Found by:** A model, while it examined [slow takeovers](saturated-leader-delays-takeover.md) (model-labelled).
- **Symptom:** With a backlog of commits and links of 1 MB/s to the log replicas, a listing of the leases takes 4.2 s in the simulator.
- **Cause:** The leader keeps up to 8 MiB in flight, which no claim, confirmation or end of a lease overtakes.
- **Attempt:** A limit on the bytes in flight passed the test, but [caused an outage on slow disks](byte-limit-collapses-on-slow-syncs.md), and was removed.
- **Test:** `ColdLeaderTest.BacklogOfCommitsWaitsOutsideLog`, an expected failure.
