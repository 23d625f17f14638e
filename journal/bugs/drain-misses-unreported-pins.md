# A drain removed the last replica of a snapshot whose pin no server reported

**Found by** a model, by reading [an earlier fix](move-drops-last-copy-of-snapshot.md) (model-labelled). Both cases were reproduced in a simulated cluster, not on real processes.

**How it showed.** Only the drained server held the version of a snapshot, and the target could not reach it. The snapshot's pin was not renewed, and the servers that had received it restarted.
The move ended within the pin duration, and the snapshot failed with `transaction_too_old`.

**Causes.**

1. The log names only the oldest pin. The leader took that for the only one, and ended the move if the source lacked that version too.
2. While no server knew all pins, the move waited only if the GC watermark was not 0. It is 0 until the cluster's first version has expired.

**Fix.** A reported pin stands for its own and all later versions, as it already did in copies. That also covers the pins beyond the 16 that a server reports. A GC watermark of 0 counts as the first version.

**Tests.** `DrainedSnapshotTest`: `SurvivesIfLogNamesOnlyOlderPinThatSourceLacks` and `SurvivesRestartsBeforeFirstVersionExpires`. The suite failed for each of 24 seeds without the fix, and passed with it.

**Cost.** If the source has older versions than all other replicas, a snapshot that is older still holds the move until it is closed, although it cannot read that shard. `status` lists that snapshot, but not as a problem.
Before the first version has expired, the drain of a stopped server waits until that server is dead if no other replica has the first version, as after a refill.
