# Damaged blocks with different rows were never repaired if their keys interleaved

**Found by** a model acting as tester, on real processes (model-labelled).

**How it showed.** Three flushes wrote interleaved rows, and each replica had one inverted byte in another of those files. Every row had two intact copies, and point reads
found them all. Scans, `scrub` and `backup` failed for good.

**Causes.**

1. A scan needs every sorted run, and nothing could tell which keys a damaged block had held.
2. A replica that had located its damage refused that whole range to the probes of the others, so that no two erased it relying on each other. With three such replicas, none could start.

**Fix.**

1. Each new table has an XOR parity over its prefix-compressed keys, and their checksum, in a table property (`key_parity.h`). It is folded to the smallest power of two that covers three
   consecutive blocks, at most 128 KiB. When a scan fails before its first row, `DamageScanner` recovers the lost keys, merges them with the keys of all other runs, and reads each singly.
   The reply ends before the first key that it cannot read, and the reader continues at another replica, as after any partial reply. No message changed.
2. A replica withholds the range only from the start of its own probe until that fails or the range is erased. Of two replicas, the one that probes later is always refused by the other.

**Rejected.**

| Idea | Why |
| --- | --- |
| Unite the readable keys of all replicas | A row in the damaged blocks of all would be omitted silently |
| The same, if the damaged files cover disjoint versions | Replicas flush at different versions, and a copy gives a row the version of the copy |
| Parse the damaged block, and check its keys against the Bloom filter | Accepts a wrong key with a probability near 1 in 10,000, and needs the block's bytes |
| Parity over whole blocks | Needs a second pass over each file, and a file of its own |

**Tests.** `RowStoreTest.ScansRowBetweenOverlappingDamagedBlocks`, `DamageScannerTest.*` (a model comparison in both directions, and a row that is lost everywhere), `OverlappingBlockTest.*`.

The tester's script passes. With a steady load and an open snapshot, scans were right at once, and the three repairs took 18 s (one run). The first waited 15 s for the snapshot's version, which
no replica could scan, and the snapshot then failed for those keys.

**Cost.** The keys of about three blocks for each table, on disk and in memory while it is open. That is an estimated 512 bytes for sequential keys with values of 100 bytes. Damage there counts as damage to the table's metadata.
The CPU time in flushes and compactions was not measured. The first scan that meets a damaged block reads its whole table.

**Limits.** A replica whose keys are not recoverable serves no scan in the range of its damaged block, so the others must hold those rows.
A table of an earlier release has no parity until it is compacted, and the parity does not cover distant blocks of one table
(`DamageScannerTest.ExpectedFailureScansRowsBetweenDamagedBlocksBeyondKeyParity`). For such tables no safe fix exists: the disks are the same whether or not one more row was in all
three damaged blocks. Distant blocks of a table with a parity differ: its checksum would detect a wrong guess, but cannot supply the keys. Where two gaps share offsets modulo the size of the parity,
only their XOR remains. A decoder for the gaps that share none, or a stronger code, was not built. Either only moves the limit, since no code recovers more bytes of keys than it has.
A version that needs the history is not served this way either, so a backup that began before the last flush must be repeated.

**Found in the review** by a model acting as tester, on real processes (model-labelled). It saw no wrong row.

| Find | State |
| --- | --- |
| Keys with 3,000 distinct bytes exceeded the first limit of the parity, 8 KiB | Fixed: `DamageScannerTest.ScansUpToDamagedRowAmongLongestKeys` |
| The repair of all three replicas ends an open snapshot for those keys | Open, not attempted: `DamageScannerTest.ExpectedFailureScansOldVersionAcrossOverlappingDamage`. Point reads and `read_changes` would have to skip a damaged history file by its recovered keys |
| With two damaged blocks on each replica, each holds the last copy of some row, and none may erase the range | Open, with a failed attempt below: `OverlappingBlockTest.ExpectedFailureRepairsReplicasThatEachHoldLastCopyOfRow`. The repair would have to fetch the rows first, its own included, and replace the range in one write |

A model later designed both fixes from the code, and built neither. Old versions need point reads in checkpoints, with the workarounds for RocksDB's defects that only the live database has; omitting the
damaged table instead would drop its deletions and revive rows. Last copies need a write of fetched rows into a range that is being served. A mistake in either turns an error into a wrong answer.

**A failed attempt at the last copies.** A prototype kept the rows that no other replica could supply, and erased and copied only the parts that it could not read itself, leaving the block in place.
Each replica would then read every row, and the ordinary repair could follow. It was discarded:

- With a model store that forgot the damage of an erased part, the expected failure remained, and `RepairsReplicasInTurn` left damage on all replicas in 4 of 4 seeds. That was not traced, and the model may be at fault.
- On RocksDB with two damaged blocks, an erased part was scannable at the newest version, before and after its rows were written again, but not at a version before the last flush.
  With a further, distant damaged block in one table, it was not scannable at all. A copy starts with that scan, so the replica would lose rows that it still serves by point reads.
