# Second review of the fixes to the row store and shard replicas

A model acting as tester wrote this page (model-labelled). It tested the fixes from f209afe7 to 94ec1fcf at commit ab77f184, on real processes, on a heavily loaded machine.

## What was tried

Reads of single replicas and of the client library were compared with a model. No trial found an omitted, revived or wrong row.

| Trial | Result |
| --- | --- |
| Scans in both directions, with limits, over interleaved damaged blocks on two or three replicas. Keys of up to 9,607 bytes; flushed and imported files; first and last blocks; writes, kills and pauses | 30 rounds, 123 damaged blocks, 42 range repairs, 68,526 replies. Four rounds failed; see finds 5 and 6, and the leads |
| The same block repaired on each replica in turn, under three open snapshots with `add` and `clear_range`. Also with concurrent reads, with falsified rows for `scrub`, and followed by the replacement of every row disk | 4 runs; every replica served every snapshot after each step |
| A load with open snapshots and imports, under such repairs, power losses, erased stores and log gaps | 2 runs, 66 range repairs, 147 imports, 78,678 reads of replicas. One snapshot was revoked for disk space |
| That load under random damage of one or two replicas | 54 range repairs. Its disks were too small for imports, so it made no final comparison. Two snapshots ended after damage to two replicas and the erasure of the third |
| 0.3.0 or this release at each restart, with kills, erased stores and drains | 117 imports, 49,208 reads of replicas. It stopped waiting for health while a snapshot was on one replica, which was not traced |
| A refill that the real 0.3.0 left missing, with later writes, through a rolling upgrade; also with a rollback, and after heavy writes with a retention of 1 MiB | Recovered with the right rows in 3 runs. Finds 1 and 2 are the exceptions |
| Log gaps on each replica in turn | Every version stayed on at least two replicas, and `wait` returned within 3 s |

## Finds

They were reported to the owner of that code. This page does not say which are fixed since.

1. **A restart just after the recovery of a refill leaves its shard unreadable for good**, in 3 of 3 runs. The replica serves the shard before its flush, and the others copy a first page.
   After its restart it copies that page back, and no replica has a wholly missing shard to recover. A restart 3 s later is harmless.
2. **A refill with an empty shard is not recovered**, in 2 of 2 runs, nor are the later writes to that shard. The fix's page named this limit, but the README did not.
3. **A drain that waits for a snapshot blocks imports** into its shard, in 4 of 4 runs. A one-row import with `--timeout 30` still ran after 120 s, and took 4 s if the snapshot was closed first.
4. **Such a drain still deletes the snapshot** if the topology changes while the source pauses for 0.8 s, in 2 of 2 runs: a missing report counts as no history.
   So does a pause of 22 s during the copy, in 3 of 3 runs, because a source that is silent for 2 s is not checked.
5. **The repair of overlapping damage on three replicas ends an open snapshot** from before the last flush, in 3 of 3 runs, although each row has two intact copies. The scan across a damaged
   block serves no such version. Those repairs took 20 to 30 s.
6. **Two forms of overlapping damage are never repaired**, each in 2 of 2 runs, although the files are new and have one damaged block each. With 3,000 distinct bytes in each key, the parity
   is too small, so scans and backups fail. If each row is intact on only one replica, no replica may erase its range; scans then work only for versions since the last flush.

The table of problems in the runbook also lacked the new one, that only one replica holds all retained versions.

## Changed tests

These verdicts come from reading the changes.

| Change | Verdict |
| --- | --- |
| `ReturnsRowsBeforeDamage` accepts one more reply | Justified and stricter: its count and resume key are exact, and the next read must still fail. |
| `WaitsForSourceInsteadOfErasingStore` expires the history first | Justified: a repair now copies retained versions, and the exact byte count is unchanged. |
| `MissingRefillTest` replaces an expected failure | Justified: the old state cannot be served safely, and a real 0.3.0 kept its log from the publication on. It compares all rows, but misses finds 1 and 2. |
| `OpensAfterCompactionAndClearWithoutRows` no longer compares the list of tables | Justified: it now checks every row and the metadata of the opened store. |
| `ShardCluster` runs at cluster version 4 | Justified, but narrower: one test is left for repairs at version 3, which every rolling upgrade passes through. |
| The memory store undoes later writes after an unconditional clear | Justified: it is the store's new contract, and the differential test compares the two. |
| Four other expected failures lost their markers | Their workloads and conditions are unchanged. |

## Leads

- After a store was erased under imports and an open snapshot, the cluster once took 100 s to become healthy. A second run reported copies, and once unflushed copies, for up to a minute.
- Each copy from a server of 0.3.0 should start a scrub of the target's whole store at full speed. That is from reading, and its cost was not measured.
- One round had no successful scan, with two damaged files on each replica. An `add` and its base in different damaged blocks would explain it; that was not traced.
- Not tried: damage in compacted files on all three replicas, a replacement of the log while a refill is missing, and the generation mark of flushes.
