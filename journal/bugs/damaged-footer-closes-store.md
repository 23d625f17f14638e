# One damaged table footer made all rows of a store unreadable

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** With one inverted footer byte on each replica, in tables of different rows, no store opened. And a serving replica with
such damage erased its store, could not finish the rebuild from its damaged peer, and never returned to a row that only it held intact.

**Cause.** RocksDB opens up to 16 tables with the database, and with `paranoid_checks` fails if one of them does. The erasure did not check
that the files could be opened again.

**Fix.**

- If the open reports corruption and the manifest is not the cause, the store opens without `paranoid_checks`, and reports the damaged table
  at once. Every listed table must exist: otherwise the manifest may lack a merge, whose output the open would delete.
- Before an erasure, a serving store opens its files a second time. If that fails, the erasure is final, so it needs the replicas that the
  deletion of `damaged/` needs. Until then the store serves.

**Tests.** `DamagedTableTest`, `RepairTest.StoreThatCannotBeReopenedServesUntilTwoOtherReplicasHoldItsRows`.

**Cost.** While one other replica is down, a store that cannot be reopened stays damaged instead of being rebuilt.

Missing tables, and those with the state record, are covered in [recent-table-closes-store.md](recent-table-closes-store.md).
