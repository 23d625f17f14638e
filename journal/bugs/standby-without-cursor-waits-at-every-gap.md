# A standby without its system rows could not be promoted after an uncopied import

**Found by** a model acting as tester (model-labelled), by reading, and reproduced on real processes. The [guard of reloads](standby-without-cursor-reloads-older-version.md) introduced it, so no release has it.

**How it showed.** The standby had lost its system rows, and the original cluster was lost while its writer copied an import. The follower refused the reload for good, and `promote --force` refused the standby.

**Cause.** The guard took every gap for one whose rows only the standby may hold.

**Fix.** The versions of a gap were never restorable, unless a damaged file has caused it, so no follower has loaded them. The follower now waits only for the gaps of damaged files.
Otherwise it reloads the version before the gap, and a forced promotion crosses the gap as usual.

**Test.** `test_standby_without_cursor_is_promoted_after_uncopied_import`.

**Cost.** None.

**After a damaged file (open).** The standby may then hold the only copy of that file's rows or commits, and without its cursor nobody knows its version. Reloading anyway was the guard's bug,
and system rows of another version than the user rows would let a commit apply twice. A restore into a new cluster gives the same state as the reload, and leaves the standby's rows readable.
`test_standby_without_cursor_is_reloaded_despite_open_damage_gap` is an expected failure.
