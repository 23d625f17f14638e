# A forced promotion deleted rows that the standby cluster held

**Found by** a model acting as tester (model-labelled), on real processes. The [crossing of uncopied imports](forced-promotion-drops-commits-after-import.md) introduced it, so no release has it.

**How it showed.** The original cluster was lost while its writer copied a prefix restore that changed one row. `promote --force` emptied the prefix, in which the standby had held 999 correct rows. A refill had the same effect.

**Cause.** The follower cleared the range of each import that it crossed. Only `tillerkv import` requires an empty range.

**Fix.** The follower crosses an import only if its own copy of the range is empty directly before it. Otherwise it stops there, as release 0.3.0 does, and the promoted cluster is a past state of the original.

**Test.** `test_forced_promotion_keeps_rows_that_an_uncopied_prefix_restore_replaces`.

That gave up the commits after an uncopied refill too. A refill without missing versions recreates exactly the rows that the standby holds, so it now has its own job name, which the log carries as the annotation.
The follower replays past it and keeps its rows: `test_forced_promotion_keeps_rows_and_commits_after_uncopied_refill`.
It still stops before a forced one (`test_forced_promotion_stops_before_uncopied_forced_refill`), and `--abort` finds both names (`test_abort_ends_forced_and_exact_refill`).

**Cost and limits.** A crossing takes one more commit and one read for each import. `restore --lost-shards --abort` of 0.3.0 does not know the new job name, and a refill that 0.3.0 began is started again instead of resumed.

The commits after an uncopied prefix restore, or a refill that needed `--force` or ran with 0.3.0, are given up, and only a full restore with `--force` has them: `test_forced_promotion_keeps_commits_after_uncopied_prefix_restore` is an expected failure.

**Why no promotion can keep them correctly.** The archive has neither the restored rows nor their source, which may be any backup. Take two histories that restore `p/` from different backups, one with the item `p/sword` and one without,
and then commit the same writes. Their archives and standbys are equal, so the promoted clusters are equal, and one of the two has gained or lost the sword. The last state that is right for both precedes the restore.
Only the choice of the wrong state remains. Clearing the range was tried, and is this page's bug. Keeping the old rows would pass both tests, but serves each item that the restore had removed beside its later owner's copy.
Stopping destroys nothing, since the later commits stay in the archive.

This proves that no change to the follower or to `promote` can fix it, and one such change failed. It does not exclude a writer that copies the staged rows before their publication, which would remove the interval while a writer runs.
That needs reads of staged files and a new archive format, and was not attempted.
