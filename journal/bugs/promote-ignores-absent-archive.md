# `promote` succeeded while the follower could not see the archive

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After the follower's share was unmounted, or the archive was deleted and begun again, `promote` succeeded with none of the later archived
commits.

**Cause.** An empty listing counted as an archive without news, so the follower kept reporting that it was current.

**Fix.** A refresh fails unless the target lists the loaded manifest or a successor, and the follower reports only after a successful refresh. It retries until
the target returns, also at its start.

**Tests.** `test_promotion_and_followers_wait_while_archive_is_unmounted`.

**Cost.** None.
