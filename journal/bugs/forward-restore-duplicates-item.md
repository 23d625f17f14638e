# A prefix restore to a time before a rollback duplicated an item

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** After a trade, both players were rolled back. Restoring one of them to a time after the trade then gave two swords, without `--force`.

**Cause.** The search counted only later commits that wrote on both sides of the prefix, and each rollback wrote on one.

**Fix.** A later import or restore into the prefix makes the crossing commits unknown, which needs `--force`.

**Tests.** `test_prefix_restore_needs_force_after_later_restore_of_prefix`, with the rollbacks in the archive, and in the live log while the writer is stopped.

**Cost.** A second rollback of one prefix needs `--force`, because the log does not say which version the first restored.
