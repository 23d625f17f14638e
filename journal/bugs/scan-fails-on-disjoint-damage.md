# A backup or rebuild failed although each row had an intact copy

**Found by** two models acting as testers (model-labelled), on real processes.

**How it showed.** Each replica had a damaged block within the same 1 MiB of rows. `get` returned every row, but `backup` timed out, and a rebuild repeated one chunk.

**Cause.** A replica refused a whole request if any block failed, and the next replica got the same request.

**Fix.** A read that meets damage returns the values and rows before it, as one that reaches its size limit does, and records the damage. It fails only if nothing
precedes the damage.

**Test.** `PersistentFaultTest.ReturnsRowsBeforeDamage`, which fails at 7d41fee.

**Limit.** A scan needs every sorted run, so it cannot pass the key range of a damaged block, even where a Bloom filter lets a point read avoid that block. It still
failed where those ranges overlapped on all replicas, until [tables got a parity of their keys](overlapping-damage-never-repaired.md).

**Failed attempt.** A scan that failed before its first row read its first key as a point read. That test's scan then succeeded, because it begins at a stored key.
A scan that resumed after the preceding row still failed on both replicas, so the change was undone. A filter can rule out one key, but not all keys between
two rows, and skipping that range could omit a row.
