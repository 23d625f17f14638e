# `promote` dropped the archived commits that followed an import

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** In a planned failover, while the writer was copying an import, `promote` succeeded without the import and the 50 commits that `history`
already printed.

**Cause.** The follower reported the newest restorable version as the end of the archive, and an uncopied import ends the restorable versions.

**Fix.** The follower reports the last version of the archive's log, restorable or not.

**Tests.** `test_promotion_needs_force_while_later_commits_wait_for_copy_of_import`.

**Cost.** If the original cluster is lost before the copy ends, the promotion needs `--force`.
