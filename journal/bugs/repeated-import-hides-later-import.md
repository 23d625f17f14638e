# A repeated import reported success while its prefix held the rows of a later import

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The tester imported a file, cleared the prefix, imported another file, and repeated the first command. It exited with 0 and printed its row count.

**Cause.** A published input and any row in the prefix counted as a completed import.

**Fix.** Each published part also has a digest of its range. The leader reports a later publication of rows into the same range, and the repetition then fails and changes nothing.

**Test.** `test_repetition_fails_after_prefix_is_imported_again`.

**Cost and limits.** 9 bytes of the topology for each of at most 4,096 parts. An import into a longer or shorter prefix, and a prefix restore, count like clients' writes: the repetition succeeds.
