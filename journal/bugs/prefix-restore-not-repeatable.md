# An interrupted prefix restore of the newest version could not be repeated

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The archive had advanced, so the same command failed with `has begun with other input`, and the prefix stayed reserved.

**Cause.** Each restore mode handled an earlier job in its own way, and this one did not.

**Fix.** `import_rows` resumes a job with the same range and fingerprint, and otherwise replaces it, for all modes.

**Tests.** `test_prefix_restore_of_other_version_replaces_interrupted_one`.

**Cost.** Without `--version` or `--time`, the repetition stages all rows again.
