# Fast clocks of most nodes shortened the TTL of owner leases

- **Found by:** A model acting as tester (model-labelled).
- **Symptom:** With all nodes' clocks three times too fast, an engine that paused for 300 ms lost its lease of 500 ms.
- **Cause:** The leader measured its clock's rate only against the other nodes.
- **Fix:** A renewal carries the holder's monotonic time. From the last two intervals, the leader computes how much faster its own clock runs, up to ten times, and divides the counted time by that.
  A lease with fewer than three renewals at this leader, or of an older client, uses the median of the other leases.
- **Test:** `RenewedLeaseOutlastsFastClocksOfMostNodes`, and `FastClocksOfAllServersEndOnlyDeadEnginesLease` at a rate of 8. Only in the simulator.
- **Cost:** Up to 10 bytes for each renewal. An engine that dies behind a growing backlog can keep its lease for up to ten TTLs. Not measured.

## What no leader can know

Let all servers' clocks step to five times their rate just after a renewal. A TTL then passes on each of them before any engine sends its next renewal.
Until that moment, the servers receive exactly what they would receive if the clocks were right and all engines were dead, and then they must end the leases.
The same holds for a new leader whose clocks were already that fast, because it has no samples. Passing the old leader's rate on was not built, since it describes another clock.
