# A snapshot that opened during two copies of a shard was left on one replica

- **Finder:** A model acting as tester, on real processes.
- **Symptom:** A backup started during two drains. It failed with `transaction_too_old` when the third replica died, or paused for 12 s during its own
  drain.
- **Cause:** A copy lacks a snapshot that opens while it runs, and the planner ran two copies of a shard at once.
- **Fix:** Moves copy a shard in turn, so two replicas hold the snapshot. Two related faults are fixed too: a copy lost a snapshot at or above the
  version of its first chunks, as in an idle cluster or on a lagging target, and it omitted a snapshot when all sources were silent for 4 s.
- **Tests:** `ConcurrentCopyTest.DrainsCopyOneShardInTurn`; `SnapshotCopyTest.HoldsSnapshotAtVersionOfFirstChunk`,
  `HoldsSnapshotAfterOutageOfAllSources`.
- **Cost:** Concurrent drains do not copy the same shard at once.
- **Open:** Two rebuilds of a shard still run at once, so a snapshot that opens during both depends on the third replica:
  `ExpectedFailureHoldsSnapshotThatOpensDuringCopy`. Rebuilding in turn would leave the snapshot on two replicas, but one slow target would then keep
  the newest rows on a single one.

Three changes were built and run on the simulated runtime, with a copy of 53 chunks. None was kept.

| Attempt | Holds the snapshot | Measured cost |
| --- | --- | --- |
| Keep the earlier chunks readable from their own versions | No | None |
| Read each chunk at all open snapshots, also those that opened after the copy started | Yes | With 20 short snapshots open, 752 more reads for 53 chunks and 1,456 for 100. Both `ShortSnapshotsCostNoReads` tests fail |
| Read all chunks of a range at the version of the first, and replay the log since then for each | No, presumably because that version expires during the copy | 21,765 replayed records instead of 12 |

By reading, the second also depends on the test's slow copy: a client's pin arrives 100 to 200 ms after its snapshot opens, and a chunk that is read
in between lacks the version.
