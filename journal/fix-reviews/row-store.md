# Review of the fixes to the row store and shard replicas

A model acting as tester wrote this page (model-labelled). It tested commit 2541bb37 on real processes, on a heavily loaded machine.

## What was tried

The first four trials compare reads of single replicas, at old and new versions, with a model. None found a difference.

| Trial | Result |
| --- | --- |
| Kills and power losses at the steps of a repair, followed by the loss of both manifests, a copy or a log gap | 29 range repairs, 45 imports, 25,964 reads |
| Such crashes and copies, with 0.3.0 or this release at each restart | 49 range repairs, 129 shard moves, 35,091 reads |
| Repairs on one or two replicas and file errors, with cached sessions and watches | 33 range repairs, 21,782 reads, 13,240 cached snapshots, 540 watches |
| Repairs, pauses, absences and interrupted copies, after the fixes below | 6 range repairs, 217 shard moves, 36,981 reads |
| `purge` during kills, erased stores, and damage to rows, manifests and the log, then a search of every file | 49 purges succeeded, and no file held a value |
| `set_max` of four damaged rows on one or all replicas, also during their repairs, after the fix for [further damage](../bugs/further-damage-repeats-repair.md) | 8 rounds; each healed within 41 s with the right rows |
| A rolling upgrade of a replica with rows that 0.3.0 had revived | Mended in one run of one |

The loads ignored the report of a snapshot on one replica. Three reads of open snapshots timed out in the first two trials, after repairs of several replicas. That fits the known issue, but was not traced.

## Finds

1. [Revived rows outlasted the upgrade if one replica was down](../bugs/upgrade-scrub-runs-once.md), in 2 of 2 runs. Fixed.
2. [A replica that was behind the log blocked a rebuild](../bugs/lagging-source-blocks-rebuild.md), in 2 of 2 runs. Release 0.3.0 passed. Fixed.
3. A refill that [0.3.0 left unreadable](../bugs/repair-blocks-refill.md) stays so after the upgrade, and its repetition times out, in 2 of 2 runs. The replicas have skipped all
   later writes to that range, so its stored rows cannot simply be served. [Fixed later](../bugs/refill-stays-missing-after-upgrade.md).

## Changed tests

| Change | Verdict |
| --- | --- |
| Four tests of damaged stores are expected failures again | Stricter: they assert the right result, and keep their other checks. |
| A read of a version that no replica holds must fail with `transaction_too_old` | Stricter: the earlier test asserted the timeout. |
| `ReportsHistoryOnOneReplica` covers only open snapshots | Narrower than the rule, which names every retained version. |
| `DamagedBlocksTest` erases a range before it removes the damage | Justified: it is the store's new contract, and the assertions are unchanged. |
| The memory store fails atomic mutations of damaged rows, and keeps erased ranges | Justified: it follows the real store. |

## Leads

The first three are from reading the code.

- A repair's probe accepts rows that the other replica has copied but not flushed, whereas the erasure of a whole store requires durable ones. [Fixed](../bugs/probe-accepts-unflushed-copy.md).
- `status` compares whole shards. It misses a snapshot that one replica holds for some keys if that replica lacks it for others.
- A new store that copies from a replica before that one's first scrub can inherit wrong rows, and is not scrubbed at once. [Fixed](../bugs/copy-inherits-unscrubbed-rows.md).
- A read of a damaged live file made one replica discard its whole history after a crash during a repair. [Fixed](../bugs/damaged-table-discards-history.md).
