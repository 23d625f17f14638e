# A follower exited during its first load

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** It exited after 20 s of errors from S3, and the slower of two followers exited when the other completed the load.

**Cause.** Opening the archive and the first load were outside the follower's retry loop.

**Fix.** One loop reads the cluster's state and runs the next step. A missing or damaged file is retried too. Only a target without a manifest is final, and
only before the cluster has begun to load it.

**Tests.** `test_first_load_outlasts_second_follower_and_outage_of_archive`, `test_promotion_and_followers_wait_while_archive_is_unmounted`.

**Cost.** None.
