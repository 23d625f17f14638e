# An import succeeded although its rows were lost before the archive had them

Found by a model acting as tester (model-labelled), on real processes.

- **Symptom.** While `import` waited for the archive's writer, one of its shards was lost. It then exited with 0, although neither the cluster nor the archive had those rows.
- **Cause.** The writer stores a marker for a lost range, and then reports the version as archived.
- **Fix.** The wait fails with exit code 3 if the cluster has a writer and a key of the command's range is lost. `restore --prefix` and `restore --lost-shards` use the same wait.
- **Test.** `test_import_fails_if_its_range_is_lost_before_it_is_archived`.
- **Cost.** The command also fails if the range is lost just after its copy. For `--lost-shards`, any new loss during the wait counts.
- **Limit.** By reading, the command misses a range that is lost and refilled between two of its polls, which are 100 ms apart unless it is paused.
