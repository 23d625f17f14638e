# An exact refill blocked the next one

**Found by** a model acting as tester (model-labelled), on real processes, in 2 of 2 runs.

**How it showed.** A shard was lost, refilled without missing versions, and lost again before the next backup. The second `restore --lost-shards` named the first one's version as missing.
With the system rows it refused even `--force`, so only a full restore remained, without the commits since the backup.

**Cause.** A refill is an import, whose rows the log lacks.

**Fix.** The replay skips an exact refill, which has its own job name and changes no row.

**Test.** `test_second_loss_is_refilled_from_the_same_backup`. The tester's script passes.

**Cost and limits.** None. A refill by 0.3.0 does not record that it was exact, so it still counts as missing.
