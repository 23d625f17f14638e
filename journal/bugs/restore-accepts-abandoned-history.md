# A restore took a backup of an abandoned history for the cluster's own

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After `trust` on older disks, `--lost-shards` dropped acknowledged rows, and `--prefix` duplicated an item without `--force`.

**Cause.** Only the instance IDs were compared.

**Fix.** Both modes call `compare_history`; see [archive-joins-two-histories](archive-joins-two-histories.md). `--lost-shards` refuses such a backup, and
`--prefix` needs `--force`.

**Tests.** `test_abandoned_history_is_refused_and_a_reboot_is_not`.

**Cost.** None.
