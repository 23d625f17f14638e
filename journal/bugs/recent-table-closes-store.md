# A missing table, or a damaged footer in a recent one, made all rows of a store unreadable

**Found by** a model acting as tester (model-labelled), as the remainder of [an earlier bug](damaged-footer-closes-store.md).

**How it showed.** On real processes, after the newest table of each replica was deleted, or its last 4 KiB were zeroed, no store opened.

**Cause.** A flushed table holds the state record, and its key range covers most rows. Without its filter and range tombstones, no older row is known
to be current. Opening the state before that flush would need log records that may be trimmed. History checkpoints also refused any damaged table.

**Fix.**

- Each table with a state record or the server's own rows has a checksummed copy of its tail. An open that finds corruption restores it in place.
  A damaged footer then costs nothing. A missing table costs its own rows, about 1% of other point reads, and scans of its key range.
- Any other missing table becomes an empty file, which fails the reads of its key range.
- A checkpoint opens beside a damaged table, as the database does.

**Tests.** `DamagedLevel0Test`; `DamagedTableTest.OpensWithDamagedFooterOfTableWithStateRecord` and `KeepsHistoryBesideDamagedTable`.

**Cost.** A flush or merge also writes the filter and index of one table, and 8 KiB, a second time, without a sync. Not measured. The row format stays 3.

**Limits.** A table of an earlier release gets its copy at the first start. A power loss can lose a recent copy, which the next start writes again.
See also [a missing table beside an unlisted one](unlisted-table-closes-store.md) and [the loss of a tail and its copy](lost-tail-and-copy.md).
