# A repeated import reported success while its prefix held the rows of a later import

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The tester imported a file, cleared the prefix, imported another file, and repeated the first command. It exited with 0 and printed its row count.

**Cause.** A published input and any row in the prefix counted as a completed import.

**Fix.** A system row records the last import of rows into each range. If that is later, the repetition fails and changes nothing.

**Test.** `test_repetition_fails_after_prefix_is_imported_again`.

**Cost and limits.** One row for each imported prefix. An import into a longer prefix counts like clients' writes: the repetition succeeds. [Restores](repeated-import-hides-restore.md) have their own records.

**A shorter prefix.** A tester (model-labelled) found that a later import into a shorter prefix went unnoticed, since only equal ranges were compared. A repetition now reads the record of each shorter prefix too,
which costs two round trips for each byte of its own: `test_repetition_fails_after_shorter_prefix_is_imported`.
