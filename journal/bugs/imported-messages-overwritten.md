# New messages and appended rows overwrote imported ones

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A queue was moved to a new cluster with `scan --json` and `import`. 191 of its 200 messages were then overwritten by new ones.

**Cause.** Their keys hold commit versions of the source, which the target assigned again. Only a prefix restore advanced the target's version.

**Fix.** `scan --json` prints `snapshot_version` in each line, and the import advances the cluster past the highest one, by the function that a prefix restore uses.

A file without that field, such as an export by 0.3.0, stayed unprotected at first. A versionstamp cannot be told from an application's integer, and advancing past every
such integer would let one ordinary row use up the cluster's versions. A bound solves that for a cluster that was never restored. For a line without the field,
the import now advances past the highest number below 2^41 in any 8 bytes of the key. That is a maximum, so all such imports together use at most 2^41 versions.

The first bound was 2^52, which covered restored clusters too. A tester (model-labelled) broke it with UUID keys: the original and its restored copy advanced to the same version, far beyond a restore's random skip,
so they assigned the same versions, and a feed skipped commits. The bound must stay below the smallest skip, 2^42, and every version of a restored cluster is above that.

**Tests.** `test_appended_rows_follow_those_of_another_cluster`, from a cluster and from a backup, `test_appended_rows_follow_those_of_a_file_without_snapshot_version`
and `test_file_without_snapshot_version_advances_only_past_possible_versions`.

**Cost and limits.** A file with binary keys and without the field can raise the cluster's version up to 2^41. The parser visits each key byte once more; its speed was not measured.
Such a file from a restored cluster is not protected: `test_import_advances_past_unmarked_versions_of_restored_cluster` is an expected failure.
