# Witnesses on old disks let former log members serve

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** The log moved while one member was down. After a power loss, servers without a log returned from volume snapshots, completed a
  majority of witnesses, and a commit was lost.
- **Cause:** An old copy descends from the bound disk, so its silence about a change counted as evidence.
- **Fix:** A witness can only refuse an election. No number of them replaces two absent servers.
- **Test:** `OldCopiesWaitForAbsentPairDespiteOldWitnesses`, `ResumesOnceAllButOneOtherServerReturn`, `model_witness_majority_with_old_witnesses`.
- **Cost:** If two table servers stay down after a power loss, the cluster needs `trust`. See [power-loss-recovery.md](../power-loss-recovery.md), which also shows the inputs that no rule can tell apart.
