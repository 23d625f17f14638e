# A forced promotion gave up all commits after an uncopied import

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The cluster was lost while its archive copied an import. The archive's log held later commits to other keys, and the standby cluster lacked them after `promote --force`.

**Cause.** A follower replays only wholly restorable versions, because each state of a standby must be one of the original. `promote` cannot read the archive, and could not ask for more.

**Fix.** The follower marks in its cursor that the log continues past a gap. A forced promotion then sets a request in the cursor, and waits while the follower makes progress.
The follower replays the log to its end, clears the range of each import, discards later writes to it, and records it in the cursor in the same commit. `promote` lists those ranges,
as a forced full restore does. The same crossing recovers the commits after a missing row file.

If the promotion is interrupted, a plain `promote` refuses the standby, and the follower loads each skipped range once the archive has it.

**Tests.** `test_forced_promotion_keeps_commits_after_uncopied_import`, `test_range_of_crossed_import_is_reported_as_lost_or_loaded_later`.

**Cost and limits.** If the follower has stopped at a gap, `promote --force` waits for its `--timeout` first. The crossing ends before a [forced refill](forced-promotion-erases-held-rows.md), before one of outcomes and sessions,
which a full restore refuses too, and once the bounds of the skipped ranges take 15,000 bytes.
