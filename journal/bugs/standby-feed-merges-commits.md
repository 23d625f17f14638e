# A standby cluster's change feed yielded ten commits as one

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A feed on a standby cluster yielded one change without an annotation for ten commits of the original.

**Cause.** The follower replays many commits in one, and nodes refused feeds only during a restore.

**Fix.** A standby cluster serves no feed. A promotion is decided before the other requests of its batch, and makes the earlier versions unreadable, so a feed
cannot reach the replayed commits afterwards either.

**Tests.** `test_feed_yields_no_replayed_commit`.

**Cost.** A snapshot that is open during the promotion fails with `transaction_too_old`.
