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
