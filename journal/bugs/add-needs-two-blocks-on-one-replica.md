# A row was unreadable if each replica had either its base value or its `add` damaged (partly fixed)

**Found by** a model acting as tester, on real processes (model-labelled).

**How it showed.** Reads of that row, and scans over it, timed out until it was overwritten. No read was wrong, and one intact replica sufficed.

**Cause.** A flush wrote an `add` as a delta, without reading the base value. Until a compaction merged the two, a read needed both blocks on one replica. A repair copies only whole rows, so it had no source.

**Fix.** A flush reads the base value, and stores the sum if that value is absent or has at most 8 bytes. The newer block then suffices. The history still holds the deltas, and no format changed.

**Test.** `DamageScannerTest.ReadsCounterWithDamagedBaseOrSumOnEachReplica`. The differential tests compare both forms with the reference store.

**Cost.** One point read for each added row in a flush, for at most 1 s. The apply still reads nothing.

**Still open** (`DamageScannerTest.ExpectedFailureReadsRowWithDamagedBaseOrDeltaOnEachReplica`). These adds remain deltas until their compaction:

| Case | Why |
| --- | --- |
| The value is longer than 8 bytes | Storing it again is the bug that [deltas fixed](../aging.md): one commit can add to 10 GB of values, and the flush would exceed the disk space that its buffer has claimed |
| The flush has spent its 1 s | A prototype without that limit took 2.1 to 4.5 s of CPU time for 500,000 counters in the page cache, against 0.4 s. With a disk read for each, a flush could pass the 60 s after which its server counts as stalled, on all replicas at once |
| The flush also ingests files, or the base value is unreadable | The flushed state has no base value for it |
| An earlier release wrote the file | |

Joining the delta of one replica with the base value of another is unsafe. Replicas flush at different versions, and a stored delta does not record its first version, so an `add` could count twice or not at all.
