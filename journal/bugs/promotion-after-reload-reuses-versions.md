# A standby that was promoted directly after a reload assigned versions below those in its rows

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The original's versions had jumped inside a gap of the archive. After the follower's reload and an immediate `promote`, `append_row` sorted a new row before an old one.

**Cause.** Only a replay advanced the standby's version. A follower's import moves the cursor without one.

**Fix.** Whenever the leader of a standby describes an active import job, it advances past the archive's version in that job. An importer reads its job before it publishes it, so this also holds for followers of 0.3.0.

**Test.** `test_reload_advances_version_before_its_rows_appear`.

**Cost.** None is expected; not measured. A leader of 0.3.0 still has the bug.
