# `promote` failed while the follower refilled the standby's system rows

Found by an intermittent failure of `test_follower_refills_lost_range_of_standby_cluster_before_promotion` on an overloaded machine.

- **Symptom.** `promote` ended with `transaction_too_old`, and did not promote the cluster. A repetition succeeded.
- **Cause.** It reads the cursor at a version that it has obtained before. A refill between the two ends that version.
- **Fix.** The position is read again at a new version, until the timeout. The follower uses the same function.
- **Test.** `test_promotion_outlasts_refill_during_its_read_of_the_cursor`.
- **Cost.** None known. Not measured.
