# The log had no bound while two replicas of a shard were down

- **Found by:** A model acting as tester (model-labelled), by reading.
- **Symptom:** The log is trimmed only once two replicas have flushed it, so it grew until its disks were full. The records of a rebuild could then not be committed either.
- **Cause:** Only connected replicas limited commits.
- **Fix:** The second-best replica of each shard limits them, connected or not. A disconnected one permits the log's share of the smallest log disk
  (`--log-retention-mib`), which the log occupies anyway, and at least the 2 GiB of a stalled one. A fixed 2 GiB would have stopped all keys after three minutes at
  12 MB/s, during rebuilds for which the disks have space. A range that is declared lost limits nothing, nor does a replica that has returned and copies its rows.
- **Test:** `BoundsLogWhileTwoReplicasAreDisconnected`. As an expected failure it stopped the replicas before the first trim, and so also counted 10,000 records of an earlier lease, which
  no limit on commits can remove. It now waits for that trim; its limit is unchanged.
- **Cost:** Commits of all keys stop at that bound until a second replica works. A new leader [continues the count](election-resets-log-bound.md).
