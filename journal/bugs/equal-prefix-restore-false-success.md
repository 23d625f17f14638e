# A prefix restore without changes reported a false success

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** If the preview found no difference, the command succeeded at a version at which the prefix differed, or left it reserved by an interrupted
restore.

**Cause.** That case trusted the preview, returned a new version, and ignored the earlier job.

**Fix.** After the confirmation, it aborts the earlier job and compares the rows again at one pinned version. It prints that version, or fails with `conflict`.

**Tests.** `test_prefix_restore_without_changes_fails_after_write_during_prompt`, `test_prefix_restore_of_other_version_replaces_interrupted_one`.

**Cost.** An equal prefix is read twice.
