# Each step of a takeover waited for megabytes of appends

- **Found by:** A model, while it examined [slow takeovers](saturated-leader-delays-takeover.md) (model-labelled).
- **Symptom:** With a backlog of commits and links of 1 MB/s to the log replicas, a listing of the leases took 4.2 s in the simulator.
- **Cause:** The leader kept megabytes in flight, which no claim, confirmation or end of a lease overtakes.
- **First attempt:** A limit on the uncommitted bytes [caused an outage on slow disks](byte-limit-collapses-on-slow-syncs.md), and was removed.
- **Fix:** The leader forms no batch while the bytes that no quorum has *received* exceed 512 KiB plus what one has received in two reply timeouts, by default 600 ms. Replies to heartbeats report that without a sync.
  A leader gives up after that time anyway, so the limit doubles in each round trip until the link is full. The listing now takes 1.3 s.
- **Tests:** `ColdLeaderTest.BacklogOfCommitsWaitsOutsideLog`, and `BurstOfCommitsNeedsFewSlowSyncs` against the first attempt's defect.
- **Cost:** A burst after a light load needs about three more round trips. On real processes on one overloaded machine, in nine alternating runs, 300 commits of 200 kB took a median of 0.47 s instead of 0.56 s,
  and 8 commits of 9 MB 0.82 s instead of 0.73 s. The runs varied by a factor of three. Separate machines were not measured.

These are the durations of 200 simultaneous commits of 200 kB in the simulator, one run each.

| Network or disks | Without the limit | With it |
| --- | --- | --- |
| Round trip under 0.5 ms | 0.02 s | 0.02 s |
| Round trip of 20 to 30 ms | 0.21 s | 0.27 s |
| Round trip of 170 to 250 ms | 1.5 s | 2.2 s |
| Links that deliver in bursts 225 to 900 ms apart | 3.5 s | 5.8 s |
| Syncs of 0.1 s | 1.9 s | 1.9 s |
| Syncs of 1 s, and a timeout of 10 s | 114 time out | 112 time out |
