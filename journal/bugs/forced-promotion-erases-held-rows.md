# A forced promotion deleted rows that the standby cluster held

**Found by** a model acting as tester (model-labelled), on real processes. The [crossing of uncopied imports](forced-promotion-drops-commits-after-import.md) introduced it, so no release has it.

**How it showed.** The original cluster was lost while its writer copied a prefix restore that changed one row. `promote --force` emptied the prefix, in which the standby had held 999 correct rows. A refill had the same effect.

**Cause.** The follower cleared the range of each import that it crossed. Only `tillerkv import` requires an empty range.

**Fix.** The follower crosses an import only if its own copy of the range is empty directly before it. Otherwise it stops there, as release 0.3.0 does, and the promoted cluster is a past state of the original.

**Test.** `test_forced_promotion_keeps_rows_that_an_uncopied_prefix_restore_replaces`.

**Cost and limits.** A crossing takes one more commit and one read for each import. The commits after such a prefix restore or refill are given up again, and only a full restore with `--force` has them:
`test_forced_promotion_keeps_commits_after_uncopied_prefix_restore` is an expected failure. Clearing the range was the failed attempt. Keeping the old rows and replaying the later writes over them was not tried:
after a prefix restore it would serve a state that never existed.
