# A standby that had lost its cursor could reload a version before commits that only it held

**Found by** a model acting as tester (model-labelled), by reading.

**How it showed.** The standby had replayed a log file that then went missing, and no writer had ended that gap. After the loss of the standby's system rows, the follower replaced all its rows by the version before that file.

**Cause.** A reload never goes below the cursor, and a lost cursor counts as 0.

**Fix.** Without a cursor, the follower waits while the archive's log lacks commits after its newest restorable version. A full restore into a new cluster gives that version without destroying the standby's rows.

**Test.** `test_standby_without_cursor_keeps_commits_of_missing_log_file`.

**Cost.** Such a standby cannot be promoted until a writer has ended the gap.

**A missing row file.** A tester (model-labelled) found that the guard looked only at holes in the log. With the file of an import missing, the reload deleted the only copy of 200 rows.
The follower now waits for the gap of any damaged file, but [not for other gaps](standby-without-cursor-waits-at-every-gap.md).
The test is `test_standby_without_cursor_keeps_rows_of_missing_row_file`.
