# A conflict in a cached session ended the Node.js process

Found by a model acting as tester (model-labelled).

**Symptom.** A function started two reads and awaited them in turn. An earlier commit conflicted, and the process exited with
an unhandled rejection within 20 commits.

**Cause.** Both reads of the discarded attempt failed. The function exited at the first, so the second had no handler.

**Fix.** The promise of each read of a `run` is marked as handled, because `run` repeats or fails an attempt whose read
failed.

**Test.** `tests/nodejs/cached_session_test.mjs`: "reads that fail together cause no unhandled rejection".

**Cost.** None.
