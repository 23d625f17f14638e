# A cluster and its restored copy issued the same versions

Found by a model acting as tester (model-labelled), in 3 of 3 runs. 0.3.0 has it through `restore --prefix`.

- **Symptom.** After rows of a restored cluster were imported into its original, 9 of their next 20 versions were equal. A read at the other cluster's version succeeded instead of failing. No loss was shown.
- **Cause.** The import advanced the cluster to exactly the version of its source.
- **Fix.** An advance to a version between 2^41 and 2^51 goes a random 2^42 to 2^43 further. That alone would still serve the source's versions, as the state before the advance.
  The leader therefore records the skipped interval in the topology, and nodes refuse reads and feeds inside it. A new leader completes an advance whose record it finds.
- **Tests.** `test_import_into_original_reuses_no_version_of_restored_cluster`, `test_original_refuses_versions_of_restored_cluster` and `RestoreTest.SuccessorSkipsVersionsThatItsPredecessorHasRecorded`.
- **Cost.** A field of the topology, from cluster version 4 on, and a search of it for each read, whose time was not measured.
- **Limits.** Before `tillerkv upgrade`, versions are skipped but not refused. A node refuses them once it has received that topology, which keeps the last 16 intervals.
  As after a restore, the source reaches the skipped-to versions after at least 2^42 commits.

## A regression, and what stays open

The first fix skipped up to the read-write role's limit, 2^52. A model acting as tester (model-labelled) moved rows between two clusters in turn, after one file with binary keys had raised their versions. Transfer 682 failed with `permission_denied`.
Skips now end at 2^51, so none leads to that limit: `test_skipped_versions_leave_room_for_read_write_role`.

Above 2^51, both clusters issue the same versions again: `test_import_of_very_high_version_reuses_none_of_its_source` is an expected failure.
Each import must pass its source's version, so any fixed distance between the clusters uses up a finite range.
