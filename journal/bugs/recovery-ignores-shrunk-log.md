# Five former log members served while a quorum of three was absent

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** The log shrank from five members to three, and moved. After a power loss, the former members elected a leader without two of the current ones,
  and lost a commit.
- **Cause:** The election ignored fewer absent servers than a majority of the adopted members, which was three.
- **Fix:** It compares them with the smallest quorum that a later log can have, which is two.
- **Test:** `FiveFormerMembersWaitForQuorumOfThree`, `model_witness_majority_after_resize`, `model_WITHOUT_SMALLEST_QUORUM`.
- **Cost:** A log of five members also waits for two absent servers. See [power-loss-recovery.md](../power-loss-recovery.md), which also shows the inputs that no rule can tell apart.
