# A copy inherited rows that 0.3.0 had left wrong, and was not scrubbed

**Found by** models acting as testers, by reading (model-labelled). Reproduced in a simulated cluster, not on real processes.

**How it showed.** The target of a move copied a revived row from a replica that had not finished its first scrub after the upgrade. The source later mended itself. The target kept the row
until its daily scrub.

**Causes.** Only a store that 0.3.0 had written was marked for an immediate scrub. That scrub also accepted the first equal replica, which could be the copy's own source.

**Fix.** Each copy reply says whether its source is confirmed; one from 0.3.0 is not. Rows from an unconfirmed source mark the target, durably, and a pass that overlaps such a copy does
not remove the mark. A scrub needs a majority of the shard's replicas, in which the target of a move does not count.

**Test.** `RangeRepairTest.ScrubsRowsThatWereCopiedFromUnconfirmedReplica`.

**Cost.** During an upgrade, each copy is followed by a scrub of its target at full speed. Not measured.

**What no scrub can fix.** If two of three replicas already hold the same wrong rows, they outvote the third. Two replicas with a row that the third lacks are what both a copied revival
and a single omission leave, and 0.3.0 could cause either. It recorded neither the repair nor the source of a copy, so the disks are the same in both cases. The same holds if a
replica's disk is lost before the first scrub, and the other two differ.
`RangeRepairTest.ExpectedFailureKeepsRowDeletedThatTwoReplicasHaveRevived` shows the first case. Changing nothing without unanimity would not mend it, since two replicas would still
serve the row, and it would keep every wrong row that is on one replica only.
