# New messages and appended rows overwrote imported ones

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A queue was moved to a new cluster with `scan --json` and `import`. 191 of its 200 messages were then overwritten by new ones.

**Cause.** Their keys hold commit versions of the source, which the target assigned again. Only a prefix restore advanced the target's version.

**Fix.** `scan --json` prints `snapshot_version` in each line, and the import advances the cluster past the highest one, by the function that a prefix restore uses.

A file without that field, such as an export by 0.3.0, stayed unprotected at first. A versionstamp cannot be told from an application's integer, and advancing past every
such integer would let one ordinary row use up the cluster's versions. A bound solves that for a cluster that was never restored. For a line without the field,
the import now advances past the highest number below that bound in any 8 bytes of the key. That is a maximum, so repeated imports use no further versions.

The first bound was 2^52, which covered restored clusters too. A tester (model-labelled) broke it with UUID keys: the original and its restored copy advanced to the same version, far beyond a restore's random skip,
so they assigned the same versions, and a feed skipped commits. The bound was then lowered to 2^41, below the smallest skip.

Since [an advance skips a random distance, and the cluster refuses the skipped versions](import-into-original-reuses-versions.md), that case is safe, and the bound is 2^50 from cluster version 4 on. It covers 15 successive restores.

**Tests.** `test_appended_rows_follow_those_of_another_cluster`, from a cluster and from a backup, `test_appended_rows_follow_those_of_a_file_without_snapshot_version`,
`test_file_without_snapshot_version_advances_only_past_possible_versions`, `test_import_advances_past_unmarked_versions_of_restored_cluster` and `test_same_unmarked_file_keeps_versions_of_restored_cluster_distinct`.

**Cost.** A file with binary keys and without the field can raise the cluster's version to about 2^50, a quarter of the range of the read-write role. The parser visits each key byte once more; its speed was not measured.

**What stays open.** Versions above the bound: `test_import_advances_past_unmarked_versions_beyond_the_estimate` is an expected failure. No bound removes that case. A file with random keys moves a cluster to just above the bound,
so that cluster's own versions exceed it, and a bound at the highest version would let one row use up all versions.
