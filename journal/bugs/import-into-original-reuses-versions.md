# A cluster and its restored copy issued the same versions

Found by a model acting as tester (model-labelled), in 3 of 3 runs. 0.3.0 has it through `restore --prefix`.

- **Symptom.** After rows of a restored cluster were imported into its original, 9 of their next 20 versions were equal. A read at the other cluster's version succeeded instead of failing. No loss was shown.
- **Cause.** The import advanced the cluster to exactly the version of its source.
- **Fix.** An advance past 2^41 goes a random 2^42 to 2^43 further. That alone would still serve the source's versions, as the state before the advance.
  The leader therefore records the skipped interval in the topology, and nodes refuse reads and feeds inside it. A new leader completes an advance whose record it finds.
- **Tests.** `test_import_into_original_reuses_no_version_of_restored_cluster`, `test_original_refuses_versions_of_restored_cluster` and `RestoreTest.SuccessorSkipsVersionsThatItsPredecessorHasRecorded`.
- **Cost.** A field of the topology, from cluster version 4 on, and a search of it for each read, whose time was not measured. Two clusters that import each other's rows in turn reach 2^52 after about 680 imports, and then need the admin role.
- **Limits.** Before `tillerkv upgrade`, versions are skipped but not refused. A node refuses them once it has received that topology, which keeps the last 16 intervals. The skip ends at the limit of the command's role, 2^52 or 2^62.
  As after a restore, the source reaches the skipped-to versions after at least 2^42 commits.
