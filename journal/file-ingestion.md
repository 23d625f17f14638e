# Ingesting row files

## Problem

Imports and copies passed each row through the write buffer, a flush and several compactions. They need to replace a key range with finished files, atomically with the
applied position, while older snapshots keep the earlier rows.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| When do the files enter RocksDB? | At once, which must first flush up to 512 MiB on the apply thread of every replica at the same time. Or with the next flush | With the next flush. Until then the ingestion is a layer below its buffer. A buffer is sealed only if it has written to the range |
| The version is unknown when a file is written | Rewrite the files, or store a marker | Version 0. The history knows the exact version, and the newest rows need only an upper bound |
| How are the old rows hidden? | One range tombstone in the rows file would lie above the new files and hide them too | Each file has its own tombstone, and the rows file clears only the gaps |
| Which level? | With the universal style, or if any two files overlap, RocksDB 7.8 puts all in level 0. 500 files would be 500 sorted runs, and flushes wait at 24. Two separate ingestions would need a redo record, which read-only opens cannot apply | `kCompactionStyleNone`, and linker interception of three overlap tests. The rows file goes to level 0, and the others as deep as they fit |

Only the chosen options were built. In `FilesOfEmptyRangeAreNotRewritten`, 100 files of 5.5 MB and four flushes write under 0.1 MB.

## Wrong guess

The first interception of `sstableKeyCompare` replaced every comparison during an ingestion. RocksDB also uses it to extend a file's bounds by its range tombstones, so files got
wrong bounds, and point reads missed rows that scans found. `MatchesReferenceWithIngestedFiles` failed for every seed.

## Limits

A file that overlaps entries of level 0 goes there too, and is rewritten at once. Compacting level 0 before that flush would avoid it. A large ingested run above a small last level is
rewritten once in the background, because the planner takes newer runs for overwrites.
