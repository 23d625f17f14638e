# Open: a forced promotion keeps half of a trade with an uncopied import

Found by a model acting as tester (model-labelled), by reading, and reproduced on real processes.

- **Symptom.** An imported item was traded to a key outside the range, and the cluster was lost before the archive had the import. After `promote --force` and a second import, both keys held the item.
- **Cause.** The [crossing](forced-promotion-drops-commits-after-import.md) discards the writes inside the lost range, and keeps the rest of each commit. By reading, a full restore with `--force` does the same.
- **Why it stays open.** Those writes apply to rows that the archive lacks. Stopping before the first one, as [after a prefix restore](forced-promotion-stops-at-prefix-restore.md), gives up all later commits instead,
  which `test_range_of_crossed_import_is_reported_as_lost_or_loaded_later` forbids. Replaying them onto the second import needs a new command, and was not attempted.
- **Test.** `test_forced_promotion_keeps_no_half_of_trade_with_uncopied_import`, an expected failure.
- **Cost.** None, since nothing was changed.
