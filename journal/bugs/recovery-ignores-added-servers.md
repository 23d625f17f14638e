# Former log members served after the log had moved to added servers

- **Found by:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** Two new servers replaced two of three members. After a power loss, the stale member, an empty one and an old copy of the third
  elected a leader, served an overwritten value and forked the history.
- **Cause:** The election counted absent servers and witnesses in the adopted topology, which did not list the new servers. The empty member
  counted as having answered, although it had lost the record of the change.
- **Fix:** A recovery election needs every member on its bound disk. A member stores a change in its state before it acknowledges it, so
  damage to its records hides none. The extended model found a further case, with a lagging member and one absent server, which this also closes.
  The first version saved that state before the record, so a power loss between the two blocked the recovery; a simulator seed found that,
  and `ResumesAfterPowerLossWhileMemberStoresChange` shows it.
- **Test:** `EmptyMemberProvesNothingAboutAddedServers`, `EmptyMemberProvesNothingAboutOneAbsentServer`,
  `MemberStoresGenerationWithUncommittedChange`, `model_witness_majority_after_added_servers`.
- **Cost:** A power loss together with a lost log disk needs `trust`. See [power-loss-recovery.md](../power-loss-recovery.md), which also shows the inputs that no rule can tell apart.
