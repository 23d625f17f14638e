# `restore --lost-shards --force` accepted an early backup of any cluster

**Found by** a model that read the code (model-labelled).

**How it showed.** The command did not refuse a backup from before release 0.3.0 on another cluster, so it would have filled lost ranges with that cluster's rows.

**Cause.** It compared only instance IDs, which those backups lack.

**Fix.** It also compares the cluster's name, which they hold. Two clusters with one name remain indistinguishable by such a backup.

**Test.** `test_lost_shard_restore_accepts_backup_only_on_its_own_cluster`, with the stored backup of each release.

**Cost.** Such a backup is refused if the name of the cluster differs. Not measured.
