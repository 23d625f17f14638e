# A forced promotion gave up all commits after an uncopied prefix restore

**Found by** a model (model-labelled), as the cost of [another fix](forced-promotion-erases-held-rows.md). It was a known issue.

**How it showed.** The original cluster was lost while its writer copied a prefix restore. `promote --force` lacked the later commits to all other keys, although the archive had them, and served the rows that the restore had replaced.

**Cause.** The follower crossed no import whose range had rows in the standby.

**Fix.** It crosses a prefix restore, which it recognizes by the job name in the log. The prefix is then empty and listed in `lost_ranges`, as after a full restore with `--force`.

This reverses the other fix for prefix restores. No promoted cluster can have the restored rows, since the archive lacks them, so it must lack either that prefix or the later commits.
One `restore --prefix` brings the prefix back, from the restore's source or from the archive's last version before it. Nothing brings the later commits into a promoted cluster.
Keeping the replaced rows beside the later commits would duplicate each item that the restore had removed.

A tester (model-labelled) found that the follower also stopped before a copied prefix restore, if that followed the gap of a missing file. The first form of this fix cleared that prefix and loaded it afterwards,
and another tester (model-labelled) showed that a promotion whose timeout expired during the load left it empty. The follower now replaces the rows in one commit: `test_forced_promotion_never_empties_copied_prefix_restore`.
If that load outlasts `--timeout`, the promoted cluster has the state before the restore.

**Test.** `test_forced_promotion_keeps_commits_after_uncopied_prefix_restore` compares all rows, and then loads both the replaced and the restored rows into the promoted cluster.
It replaces a test that required the promoted cluster to serve the replaced rows, which the original cluster never held together with the later commits.

**Cost.** The prefix is empty until the operator restores it, even if the first restore changed one row.
The follower first reads the whole prefix in the archive. If that outlasts `--timeout`, the promotion ends before the restore.

**The last copy.** The first form of this fix lacked that read. A tester (model-labelled) removed the prefix's row file, and the promotion deleted the only copy of 900 rows.
If the read fails, the follower now stops before the restore and keeps its rows: `test_forced_promotion_keeps_last_copy_of_uncopied_prefix`.

**Later trades.** The first form of this fix discarded the later writes inside the prefix, as after an import. A tester (model-labelled) showed that the repeated restore then duplicated one item of a trade and destroyed the other.
The cursor now marks a skipped restore, and the follower stops before the first batch that writes to a skipped range. `test_forced_promotion_keeps_no_half_of_trade_with_uncopied_prefix` shows it.

**After such a write (open).** The commits from that batch on are given up. Keeping them was that first form: the write applies to rows that the archive lacks, so only its other half can be kept.
[Archiving before the publication](../archive-before-publication.md) has since limited this to a stopped writer.
