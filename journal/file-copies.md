# Copies of whole files

## Problem

A copy decoded every row on its source, and built a new table from it on its target. That cost 7 to 13 CPU seconds for each GB of small rows, and compression
added about one more. The goal was 4.

## Decision

From cluster version 5 on, a transfer into an empty range asks its source for a table that has four times the bytes of all others in its range. It stages that
file unparsed, verifies its checksums and ingests it. The source then sends a *patch*: the state at the base version of every key that another table, a write
buffer or a later flush has an entry for. That is a superset of the differences, so the order of the runs does not matter, and the source reads nothing
of the file twice. The changes since the base version follow as before, so a move with history uses files too.

The source keeps no state. If a compaction replaces the file, the transfer continues with rows, or after the ingestion with a comparison.

RocksDB 7.8 made three things hard.

| Obstacle | Solution | Rejected |
| --- | --- | --- |
| It ingests only external tables | A compaction marks an output as external if all its sequence numbers are 0 | Rewriting the table, which is the cost to avoid |
| Iterators hide point tombstones | `GetAllKeyVersions`, with the copied table filtered out | The counters of skipped tombstones give only intervals, which would cover an actor's whole archive. A parser of our own would be a second reader of the format |
| No call lists range tombstones | A table property | |

A file holds overwritten values, which a copy of rows never did. So neither side copies a file during a purge, and an ingestion restarts a completed purge.
Its rows also keep the source's versions, which caused [a wrong read](bugs/interrupted-file-copy-hides-rows.md) before the release.

## Results

These are CPU seconds of the source, copy and apply threads for each GB of uncompressed rows, on a shared and overloaded machine. The versions ran alternately.

| | Release 0.4.0 | LZ4 and rows | Whole files |
| --- | --- | --- | --- |
| 1.08 GB of JSON rows of 180 bytes, written by commits, under 2,000 commits/s | 7.6, 7.3, 7.1 | 8.7, 7.7, 7.6 | 3.5, 3.7, 2.5 |
| The bytes on the network | 1.08 GB | 1.08 GB | 0.55 GB |
| 0.61 GB of imported JSON rows of 4 KiB, under 1,000 commits/s; one run | 3.5 | | 1.5 |
| The bytes on the network | 0.62 GB | | 0.25 GB |

## Where it does not apply

The copy sends rows, at the cost of the middle column, in these cases.

- The rows are overwritten so often that no table dominates, as in `arcade` without an archive.
- The table crosses a shard bound. Those of the last level now end there, and those of an import always did.
- The target held the range within the retained history. A rebuild 35 s after the import, whose log it replayed, copied 0.56 GB at 4.5 s/GB, probably for that reason.
- A compaction of an earlier release wrote the table.
