# Repairing only what was lost

## Problem

One flipped bit, or an absence beyond the retained log, made a server copy its whole store: 4.3 GiB of log that changed 1 MiB of rows cost a copy of all 415 MB.
Damage to a row that nobody read was never found.

## Decision

Every cause ends in the same state, a *missing range*, and one copier fills it. Whether that sends a file or compares digests depends only on whether the store has rows there.
A scrub is the first step of the same comparison. Each server repairs only itself, so no server commands another.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is on the wire | Sorted rows; the target writes the file | The source's files: they end at no shard boundary, and hold deltas, tombstones and hidden rows of several sorted runs |
| How a page is divided | By key hash, with 16 children | By key range: at the level of rows, the bounds are as large as small rows. One digest for each MiB: a change of 1% of the rows touches every page |
| History after a log gap | Only from the oldest pin | All of it: 60 s of overwrites of 1 MiB can be gigabytes |
| Replacing a damaged range | Probe the other replicas, then make it missing | Overwriting it in place: a second write path, which must hide a half-written version from readers |
| Removing the block | Overwrite it with an empty one | A range tombstone alone: each compaction still fails at the block. Dropping the file: one of level 0 spans all keys. Rewriting it: the public API cannot write sequence numbers |

Release 0.3.0 emptied the block first, then compared the range and rewrote it. In between, the newest files disagreed with the history, and the caches and the flushes drew wrong conclusions from them.
The order is now the reverse: a range tombstone over the block's keys becomes durable while the files are still truthful, and only then is the block emptied. Its rows are dead by then in every tier,
so no read at a served version can change. The range is copied whole. The measurements below precede that change.

Rebuilding the whole store for each damaged block was rejected: it needs one replica without any damage, so three replicas with one bad sector each would never recover.
Discarding the history at each repair was rejected because three repairs in turn would end every open snapshot.

## Measurements

`python3 bench/repair.py --rows 100000`, and `--rows 2000000 --value-bytes 100`, with three table servers. These are single runs of the `simulation` build (`-O2`), on a
machine with a load average of 60 to 100. CPU time is that of all three servers, and includes the restart and their idle work, about a quarter.

| Step | 411 MB in rows of 4 KiB | 232 MB in rows of 116 bytes |
| --- | --- | --- |
| Copied for one flipped bit | 4,115 bytes | 4,130 bytes |
| Copied after a gap that changed 1% of the rows, relative to the change | 1.001 | 1.017 |
| CPU time of that catch-up | 4.6 s | 5.6 s |
| CPU time of a scrub | 10.1 s; 7.9 s without filling the block cache | 11.9 s |
| CPU time of a rebuild | 5.9 s through the write buffer; 4.6 s as files; 4.4 s without filling the block cache | 5.6 s |

**The goal of 3 CPU seconds for each GB of a rebuild is missed: it takes 11.** Release builds before and after this work both took 4.7 s, though the earlier one's compactions
after the copy were not counted. The guess that the write buffer and the flush dominate was wrong. In a profile the source takes 49% of the three copying threads,
the file's writer 28% and the receiver 23%, and the largest item in each is `memmove`: a byte is copied or hashed about 13 times on its way. Only sending whole files unparsed can remove
most of that, which needs compactions that end their files at shard boundaries.

## Wrong guesses

- A block of zeros looked like a valid empty block, and scans accept it. A lookup crashed with a division by zero, because RocksDB leaves its iterator uninitialized. Padding a real empty
  block fails an assertion of the binary search, and a table without compression ignores a compressed block. The constructor of `Block` is now intercepted.
- `SstFileReader::VerifyChecksum` omits the filter partitions. The first test passed only because it accepted undetected damage. Opening the table with a cache reads them.
- One of four runs copied the whole store for a flipped bit. The closed store before the reopening looked like one that had failed to open, and was erased if a slow read delayed
  that moment. `KeepsStoreWhileSlowReadDelaysItsReopening` reproduces it.
- The wait of 60 s for a copy's history had also limited how often a shard could move. Balancing now has a delay of its own; its effect on separate machines is not measured.
