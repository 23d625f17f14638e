# A store with a missing table did not open after a crash during a merge

**Found by** a model, as a limit of [its earlier fix](recent-table-closes-store.md) (model-labelled).

**How it showed.** In a unit test, one table was missing, and a newer one was not in the manifest. No row of the store was readable.

**Cause.** The manifest might have lost the record of a finished merge. The unlisted table would then hold the missing rows, and an open deletes it.

**Fix.** If `SEQUENCE` is valid and the manifest equals its mirror, the store opens, and reads of the missing rows fail. The manifest must still
reach `SEQUENCE`, so the state is current. A hard link keeps each such unlisted table, in case both copies have lost the same record.

**Tests.** `DamagedTableHistoryTest.OpensWithMissingTableBesideUnlistedTable`. `KeepsUnlistedTableIfListedTableIsMissing` covers the remaining refusal.

**Cost.** The unlisted tables keep their space until the store is rebuilt.
