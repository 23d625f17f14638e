# An abandoned history was accepted while a node of 0.3.0 led

**Found by** a model acting as tester (model-labelled), on real processes, in 2 of 2 runs.

**How it showed.** This release had written an archive. After `trust` on older disks, a node of 0.3.0 won the election. The writer printed `ready` and joined both histories, and `restore --prefix` duplicated an item without `--force`.

**Cause.** Such a leader does not describe its history, so [the check](archive-joins-two-histories.md) compared only versions, although the manifest recorded the archive's history.

**Fix.** Release 0.3.0 lists its recovery elections in the topology, which its servers report in their status. The writer and both restores then compare with those, and fail with `unavailable` if no server reports them.

The restores first took the topology of whichever address answered first, so a node of another cluster in `--addresses` failed 7 of a tester's 50 commands (model-labelled). They now name the connected cluster.

**Test.** None remains: the commands now refuse such a leader. The tester's script passes for the writer and the prefix restore.
In one run with real nodes of both releases, a writer and prefix restores accepted their own history through seven changes of the leader, with power losses and a `trust`.

**Cost and limits.** One collection of the servers' status when a writer first meets such a leader, and for each check of a restore. A topology that lacks the last recovery election gives the earlier result.
What is written under such a leader still records no history, since that would need a collection for each confirmation. It shares the known issue of what 0.3.0 wrote.
