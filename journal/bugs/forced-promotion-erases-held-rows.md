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

**Prefix restores.** Stopping before one cost the later commits of all other keys, so the follower [crosses it again](forced-promotion-stops-at-prefix-restore.md), and that page's test replaced this page's first.

**Forced refills (open).** The commits after an uncopied refill that needed `--force` or ran with 0.3.0 are given up, and only a full restore with `--force` has them.
The archive has neither the refilled rows nor their source, which may be any backup. Take two histories that refill a range from different backups, one with a sword and one without,
and then commit the same writes. Their archives and standbys are equal, so the promoted clusters are equal, and one of the two has gained or lost the sword. The last state that is right for both precedes the refill.
Only the choice of the loss remains. Clearing the range was tried, and is this page's bug: the range is no prefix and can be most of the cluster, and no command can load it into the promoted cluster.
Keeping the old rows serves each item that the refill had removed beside its later owner's copy. Stopping destroys nothing, since the later commits stay in the archive.

This does not exclude a writer that copies the staged rows before their publication, which would remove the interval while a writer runs.
That needs reads of staged files and a new archive format, and was not attempted.

**Present tests.** `test_forced_promotion_keeps_rows_and_commits_after_uncopied_refill`, `test_forced_promotion_stops_before_uncopied_forced_refill`, `test_abort_ends_forced_and_exact_refill`,
and `test_promotion_keeps_commits_after_forced_refill`. [Archiving before the publication](../archive-before-publication.md) has since limited this to a stopped writer.
