# A follower never refilled a standby's range from an archive with a missing row file

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The standby cluster had lost a shard, and the archive a row file, which the writer had replaced. The follower retried for good, and `promote` timed out.

**Cause.** It refilled the range at the standby's version, which was inside the gap of that file.

**Fix.** If that version is inside a closed gap, the follower loads all rows of the newest version.

**Test.** `test_follower_reloads_if_refill_of_standby_cluster_needs_missing_row_file`.

**Cost.** The follower loads all rows instead of one range. Not measured.
