# Repairs of the same keys on every replica ended an open snapshot

**Found by** a model, as a limit of [the range repair](../range-repair.md) (model-labelled).

**How it showed.** After a block with the same keys had been repaired on each replica in turn, an open snapshot got `transaction_too_old` there.

**Cause.** The versions of a key must not decrease, and a repair erased its range at the applied version. So its copy could start no earlier.

**Fix.** The store's layers already let a newer clear hide all older layers, whatever their versions. An unconditional clear may now have an old version, and undoes the later writes to its
range. Two things were missing: the store seals a write buffer that has such writes, and `read_changes` omits them, or an `add` would count twice in the next copy. The repair of a block
marks its range as distrusted, as a scrub does, and the copy of such a range starts with that clear at the oldest version that it needs.

Release 0.3.0 would send the undone writes, so this starts at cluster version 4.

**Rejected.** Erasing the whole store if a snapshot is open: every damaged block that a backup finds would cost a full copy.

**Tests.** `RangeRepairTest.KeepsSnapshotThroughRepairsOfAllReplicas`, `RewritesNoHistoryBeforeClusterVersion4`, and the model comparison
`DifferentialTest.MatchesReferenceWithRewrittenHistory`.

**Cost.** A repair also copies the range's writes since the oldest open snapshot, and may cause one more flush. If the other replicas have damage in that history, it waits 15 s and
then omits it. Not measured.
