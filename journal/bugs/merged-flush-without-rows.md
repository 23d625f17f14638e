# The replay of flushes failed after a flush without rows

**Found by** models, by reading (model-labelled). Reproduced in unit tests, not on real processes.

**How it showed.** A store that had [lost its manifest and the mirror](lost-manifest-and-mirror.md) stayed closed, although its files held every row.

**Causes.**

1. A flush without rows takes a sequence number, but has no file in the history. Once a merge had deleted its table, the replay ended below `SEQUENCE`.
2. A buffer that changes no stored row, such as a `clear_range` of an empty range, starts a generation, but its table has only the state record. Without its
   history, it looked like an idle flush after a missing table. [Omitting an expired history](expired-history-exceeds-reserve.md) did not cause this: the
   test failed both with an omitted history and with a deleted one.

**Failed attempt.** Relying on the generations alone also opens a store that lacks its last durable flush.

**Fix.** `SEQUENCE` also holds a hash of the durable state record. If the replay has reached that record's generation, it ingests the record in place of each merged
flush without rows. It accepts a table of the second kind only if the count of flushes up to the durable record is exact.

**Tests.** `FlushReplayTest`: `OpensAfterCompactedFlushWithoutRows` and `OpensAfterClearWithoutRows` fail without the fix. `CompactedStateRecordReplacesNoFlushWithRows` and
`InterruptedFlushReplacesNoMissingFlush` require a store with missing rows to stay closed.

**Cost.** `SEQUENCE` grows by 8 bytes at the first open.

**Limit.** Both rules need the hash, and a manifest that ends at or before `SEQUENCE`. A store stays closed if it loses both
manifests again before it has merged the repeated records.

**Both causes together** also kept a store closed, because merged flushes made the count inexact. The table of a flush that starts a generation now says so in a property, which needs no
count (`OpensAfterCompactionAndClearWithoutRows`). The tables of earlier releases lack it, and keep the older rule. It costs about 30 bytes in each flushed table.
