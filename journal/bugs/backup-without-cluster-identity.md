# A backup was written without the identity of its cluster

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A status query behind a proxy timed out, and the backup succeeded with instance ID 0. `--lost-shards` later called commits missing that the
live log held.

**Cause.** The identity came from a separate status query, whose failure was ignored.

**Fix.** It comes from the connection that confirms the backup's version.

**Tests.** `test_backup_names_its_cluster_although_status_queries_fail`.

**Cost.** None.
