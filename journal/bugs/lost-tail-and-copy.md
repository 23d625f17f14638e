# A store does not open if a table's tail and its copy are both lost (partly fixed)

**Found by** a model, as a limit of [its earlier fix](recent-table-closes-store.md) (model-labelled).

**How it shows.** The end of the table with the state record is destroyed, and its `TAIL` file is missing or damaged. The open reports `corruption`
and keeps all files. Another replica rebuilds the store; without one, its shards are unreadable.

**Cause.** Only these two files hold that flush's state record and range tombstones.

**Fix for merged tables.** The store [replays its flushes](lost-manifest-and-mirror.md) while the history holds the merge's inputs
(`DamagedTableTest.HistoryReplacesCompactedTableWithoutTail`). The replay fails without that history, and for a flushed table, whose history file is a link to it.

**Other fixes considered**, by reading the code; none was implemented.

| Fix | Why it was rejected |
| --- | --- |
| Open without the table | Serves overwritten and deleted rows as current |
| Open the state before that flush, and apply the log again | The log is trimmed once the flush is durable, and a merge deletes that state |
| Salvage the table's remaining data blocks | Any older row in its key range may lie under a lost range tombstone, and the applied version is unknown |
| Rebuild a lost footer from intact metadata blocks | Covers only that damage, and needs a parser for RocksDB's internal block layout |

**Test.** `DamagedTableTest.ExpectedFailureOpensWithoutTailAndItsCopy`, which removes the history.

**No safe fix exists for these files.** A flushed table's tail has the only range tombstones of that flush, and the newest list of the ranges that the server holds. Take two stores with
the same history, except that the last flush of one also cleared a range. Their data blocks are equal, so all that remains is equal, except for a hash in `SEQUENCE` that does not
cover the tombstones. A store that opens either serves the cleared rows in one case or omits live ones in the other. A merged table's tail can hold such tombstones too. A third copy of the
state record would pass the test and leave that ambiguity. One intact replica, the log or a backup restores the rows.
