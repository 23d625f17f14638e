# `restore --prefix` duplicated a traded item

- **Cause:** It undid the part of a later commit that was inside the prefix. A backup cannot tell whether such a commit exists.
- **Fix:** Any change needs `--force`. If nothing differs, nothing is written, because even equal rows would undo a trade that commits after the comparison.
- **Rejected:** Exempting a cluster without other rows has the same race. An archive of the log could list the commits, and permit more.
- **Test:** `test_prefix_restore_that_can_undo_half_of_a_trade_needs_force`.
