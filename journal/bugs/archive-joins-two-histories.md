# An archive joined two histories

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After `trust` on older disks, a restarted writer was refused only until the cluster's version passed the archive's. A restore then had a
state that never existed.

**Cause.** The writer compared only version numbers, which the cluster assigns again.

**Fix.** Histories diverge only at a recovery election, which already had a random tag. The manifest stores the last tag with an epoch and a version, and the
leader reports its recovery elections in a `VALIDATE` reply. `compare_history` requires that the next election after that tag adopted a log through the stored
version and epoch. A running writer repeats the check after each reconnection or election, before it stores a page.

**Tests.** `HistoryTest`, `test_abandoned_history_is_refused_and_a_reboot_is_not`, `test_running_writer_archives_nothing_of_another_history`. The simulator's
archiver checks that tolerated faults cause no refusal.

**Cost.** New fields that 0.3.0 ignores. A writer that has reconnected stores no page until a leader answers. What 0.3.0 wrote is still compared by version
only, and a backup from before the last 16 recovery elections cannot be proved to be the cluster's own.

**What 0.3.0 wrote.** Its manifest has the instance ID and a version V, and nothing of the history. Suppose that the cluster has had a recovery election at a version below V, and has since passed V.
A backup from before a `trust` on older disks and one from after it can then have equal manifests, so no function of the manifest and the cluster's history tells them apart.
Refusing both would stop the archive at the upgrade of every cluster that has had a power loss, and make its refills drop commits, so both are accepted.
The manifest's times do not help: 0.3.0 takes them from the writer's clock, and a recovery election records no time of its own.
A narrower rule was built and undone: refuse only if this release held such an election. It refused the abandoned backup of the test, and also a true one:
on real processes, a writer of 0.3.0 continued through a power loss of an upgraded cluster, and its successor exited with `wrong_cluster`. A refill from that archive would count all later commits as missing.
`ExpectedFailureRefusesAbandonedBackupOfAnEarlierRelease` shows the open case. It ends with the first write of a newer writer under a newer leader.
