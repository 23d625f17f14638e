# What a read conflicts with

## Problem

The leader sees only what the client reports: a snapshot version, read ranges and mutations. A read range that is too narrow
commits a transaction that is not serializable. One that is too wide aborts transactions that had no conflict.
`arcade` has both risks: `trade` reads the seller's items with limit 1, while other trades add and remove items in that range.

## What other systems do

FoundationDB's rules are in `addConflictRange` and `updateConflictMap` of `fdbclient/ReadYourWrites.cpp` (read at `c0c44752df`).
A read covers absent keys and gaps, a limit ends the range at the last returned key, and parts that the transaction has already
set or cleared are removed. Its tracker shows where such rules go wrong:

- [#7317](https://github.com/apple/foundationdb/issues/7317): a reverse read with a limit conflicted on its whole requested range.
  The cause was an off-by-one in the handling of key selectors, fixed in [#7329](https://github.com/apple/foundationdb/pull/7329).
  A range that is too wide breaks no invariant, so a serializability checker cannot find it.
- [#126](https://github.com/apple/foundationdb/issues/126): an explicit read range skips keys that the transaction has written. A
  snapshot read, a write and then an explicit read range of one key therefore lose an update. The behavior was
  [documented and kept](https://github.com/apple/foundationdb/pull/1225).
- [#2257](https://github.com/apple/foundationdb/pull/2257): reporting the conflicting keys was added later, as an option.

## Open questions, and our decisions

No alternative below was built: each decision follows from correctness or from the size of the interface.

| Question | Decision | Reason |
| --- | --- | --- |
| A limited read: the requested range, or the scanned part? | The scanned part: `[begin, last + \0)`, or `[last, end)` in reverse | Keys beyond the last row cannot change the result. With the whole range, every purchase by the seller would abort a concurrent sale |
| A scan that returns fewer rows than its limit | The whole range | The absence of further rows is part of the result |
| Where is the range computed? | In the client, after merging the stored rows with the transaction's own writes | Own sets and clears move the last row, so the range that a shard scanned is not the range that the caller saw |
| Parts that the transaction has set or cleared before the read | Removed | The result does not depend on the store |
| A key with a pending `add` | A write; reading it adds a read range | The result depends on the stored value |
| Explicit read ranges, and reads without a conflict range | Not offered | They are the two ingredients of the lost update above. A separate `snapshot()` serves reads that need no validation |
| Key selectors | Not offered | A limit and a direction cover their common uses, without their range arithmetic |
| Write-write conflicts | None | Versions order blind writes |
| A write of an unchanged value, or a clear of an absent key | Conflicts | The leader treats values as opaque and knows no rows |
| Hashed keys or coarser ranges in the index | No | Hashes cannot answer range reads, and a false conflict makes "a long transaction without a real conflict commits" untestable |
| A snapshot older than the history | `transaction_too_old`, unless it has no reads | Missing history must never mean "no conflict" |
| Which read conflicted? | Every `conflict` error names one range and the version that overwrote it | The index has both at hand |

A point read is sent as a key with an empty end, not as `[key, key + \0)`. That halves its bytes, and lets the index answer it
with one hash lookup. [conflict-index.md](conflict-index.md) describes the index.
