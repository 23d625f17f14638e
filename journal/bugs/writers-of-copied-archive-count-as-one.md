# Open: an import waits for only one writer of the copies of an archive

Found by a model acting as tester (model-labelled), in 2 of 2 runs.

- **Symptom.** An archive's directory is copied, and a writer continues each copy. An import then succeeds while one of them lacks its rows. The other has them.
- **Cause.** A writer reports under the ID in its archive's manifest, which the copy shares. The leader keeps one report for each ID.
- **No code was tried.** An ID for each process would make a restarted writer a new one, and an import that waits for the earlier process would fail. An ID from the target's location fails if two machines mount different disks at one path, or one disk at different paths.
- **Cost.** None, since nothing was changed.
- **Test.** `test_import_waits_for_the_writer_of_each_copy_of_an_archive` is an expected failure.
