# An import was published after all disks with its files had been replaced

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The command was paused between its last check of the servers and its commit, while the three disks were replaced in turn. It then exited with 0, and the prefix was unreadable. A prefix restore also lost the earlier rows.

**Cause.** The hash by which the leader recognizes an outdated check covered only the servers' names.

**Fix.** It also covers each server's bound disk and the time at which the leader's connection to it began. The second part catches a server that keeps its log disk and loses only its rows. After any restart, the importer counts and seals the files again.

**Tests.** `ImportTest.DelayedPublicationIsRefusedAfterEveryReplicaHasRestartedWithoutItsFiles`, `ImportStepsTest.PublicationNeedsTheDisksThatHaveSealedItsFiles`.

**Cost and limits.** An election or a reconnection during the last check repeats that check. The hash is opaque to importers, so those of 0.3.0 gain the fix too.
