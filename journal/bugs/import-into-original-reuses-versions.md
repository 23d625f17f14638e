# Open: a cluster and its restored copy can issue the same versions

Found by a model acting as tester (model-labelled), in 3 of 3 runs. 0.3.0 has it through `restore --prefix`.

- **Symptom.** After rows of a restored cluster were imported into its original, 9 of their next 20 versions were equal. A read at the other cluster's version succeeds instead of failing. No loss was shown.
- **Cause.** The import advances the cluster to exactly the version of its source.
- **Not attempted.** A random further distance would separate them, but uses up the range by which a client may advance versions.
- **Test.** `test_import_into_original_reuses_no_version_of_restored_cluster`, an expected failure.
