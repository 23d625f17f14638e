# While the log is full, a session cannot read

Found by a model acting as tester (model-labelled). It is open.

- **Symptom.** Another program filled the disks that hold both the rows and the log, and the preallocated segments ran out. Snapshots and `db.run` still read, but every read-only `run` of a session
  failed with `out_of_space` or `timeout`, in 4 of 4 runs with a cache and 3 of 3 without. Nothing was lost, and no answer was wrong.
- **Cause.** Such a run must test for a fence. The leader reads client rows only while it forms a batch, and sends that reply after the earlier batches, which cannot commit.
  A cached session also keeps a forwarded commit pending, which blocks its [fallback](cached-reads-failed-on-full-disks.md).
- **Test.** `ExpectedFailureValidatesSessionWhileLogIsFull` shows the leader's part.
- **Why it is open.** These options were examined by reading, and none was built. Each changes how every session detects a fence, to end an outage during which no session can write either.

| Option | Obstacle |
| --- | --- |
| Omit the test | A session that was fenced before the disks filled would read successfully |
| The leader answers outside a batch | Its client rows include pending batches, which can be rolled back, and a missing row is loaded through the same queue |
| The client reads its generation row | A further read for each run, or a guess from a timeout that the log is full |

With each option, a cached session would also have to read past its own pending commits, whose outcomes are unknown.

**Cost.** None, since nothing was changed.
