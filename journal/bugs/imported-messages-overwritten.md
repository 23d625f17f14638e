# New messages and appended rows overwrote imported ones

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A queue was moved to a new cluster with `scan --json` and `import`. 191 of its 200 messages were then overwritten by new ones.

**Cause.** Their keys hold commit versions of the source, which the target assigned again. Only a prefix restore advanced the target's version.

**Fix.** `scan --json` prints `snapshot_version` in each line, and the import advances the cluster past the highest one, by the function that a prefix restore uses.

**Tests.** `test_appended_rows_follow_those_of_another_cluster`, from a cluster and from a backup.

**Cost and limits.** Any eight bytes of a key may be a version, so nothing can protect the rows of a file without that field. Such files must be exported again.

No rule on the keys can replace the field. `append_row` puts the version after a prefix of the application's choice, so such a key equals one with a big-endian
integer of the application. Advancing past every such integer would let one ordinary row use up the cluster's versions, which no later restore could regain.
`test_appended_rows_follow_those_of_a_file_without_snapshot_version` is an expected failure.
