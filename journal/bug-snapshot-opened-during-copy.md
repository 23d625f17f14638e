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
  `ExpectedFailureHoldsSnapshotThatOpensDuringCopy`. Recording the version of each chunk would not close this gap, because the chunks between the
  opening and the arrival of the pin hold neither. That needs chunks at a lagging version, each with a replay of the log since then, which was not
  built.
  Rebuilding in turn would leave the snapshot on two replicas, but one slow target would then keep the newest rows on a single one.
