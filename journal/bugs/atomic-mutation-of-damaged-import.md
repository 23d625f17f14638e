# `set_max` on a damaged block of an unflushed import erased the store in an endless loop

**Found by** a model acting as tester, on real processes (model-labelled). It is a remaining case of [an earlier bug](atomic-mutation-blocks-repair.md).

**How it showed.** One byte of a staged file was damaged on one replica, and a client did `set_max` on a row of that block directly after the publication. That server erased its store, replayed the log,
and failed again, 10 times in 50 s. With a different damaged row on each replica, none applied any later record.

**Cause.** The failed mutation leaves a partial write in the buffer, so the store flushes nothing more. The repair of a block needs its file to be a table, which only that flush makes it.
An erasure keeps the staged files, so the replay linked the same file again.

**Fix.** While an ingestion is unflushed, a write first reads the rows of its `set_max`, `set_min` and truncating `add` mutations. If an ingested file fails such a read, the store flushes before it writes.
The mutation then fails in a table, and the ordinary repair replaces that block.

**Test.** `DamagedBlocksTest.ConfinesDamageThatAtomicMutationFindsInIngestedFileBeforeItsFlush`.

**Cost.** Between an ingestion and its flush, each write is parsed twice, and those rows are read twice. Not measured.
