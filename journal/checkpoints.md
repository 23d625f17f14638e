# Copying a range to a shard replica

[range-repair.md](range-repair.md) replaces the parts about copies.

## Problem

A shard replica lacks rows in four cases: its disk was wiped or is damaged, the log was trimmed past its position, a
shard moved to it, or it is a new server. It must get them while commits continue, and no read may see a partly copied
range (I10). A server can hold terabytes, so a copy takes far longer than the 60 s for which a version stays readable,
and it must survive a crash.

## Options

Only the last was built. The others were rejected by reasoning, so they have no figures and no commit.

| Option | Why not |
| --- | --- |
| Send the row store's files | The files do not follow shard boundaries, so a move needs a second mechanism. It ties the wire format to one storage engine, and the simulator could not run it. |
| Read the whole shard at one pinned version, then replay the log | The source keeps every version, and the log every record, for the whole copy. A crash of the source loses the pin and the progress. |
| Read chunks at any versions, and apply the log to all keys meanwhile | `add` is not idempotent, so each mutation would need the version of its key's chunk. |
| Read each chunk at the receiver's own applied version | Chosen; commit 379ab51. |

## The choice

The replica keeps following the log. It stores which ranges are *available*, and from which version. At index 0 the
whole key space is available and empty, so the first replicas of a cluster copy nothing. *Missing* is assigned minus
available, and all four cases reduce to it: a gap in the log makes everything unavailable.

For one chunk, the replica reads the missing range from a peer at its own applied version V, with an ordinary range
read of about 1 MiB. It keeps the records that it applies until the reply arrives. One atomic write then holds the rows
at V, the kept mutations of that range, and the new list of available ranges. A version is needed for one round trip
only, a crash loses only unflushed chunks, and the source has no copy logic.

The cost is history. A copied shard is readable from the version of its last chunk, so it reports `has_full_history`
only one retention period later, and the router takes older reads to another replica.

- **Removal** is a versioned `clear_range`. A reader that began before it would return an empty range as data, so the
  apply loop raises a counter before the write, and the reader compares it after the read.
- **Merging** adjacent ranges takes the higher version. Merging all neighbours, the first idea, would take the history
  from an old shard that precedes a new one. Chunks merge only inside a shard, and shards merge once both are below the
  horizon.
- **`is_durable`** cannot compare log indexes, because a chunk does not advance the index. The store's metadata counts
  chunks, and each range remembers the count at its last chunk.
- **The topology and the range list** are two rows above the key space, written when they change. The metadata that
  every write replaces is six integers. With the assigned shards inside the metadata, the code is slightly shorter and
  passes the same tests, but each write copies about 40 bytes per shard, thousands of times a second.
- **Store errors.** The first version cleared the reported error when the store reopened. A disk that opens but cannot
  be written then looked healthy after each attempt, and would never have been replaced. The error now stays until a
  flush succeeds.

## Evidence

`tests/unit/shard/random_fault_test.cpp` moves and splits shards while one server at a time crashes, loses its disk, is
cut off or gets store errors, and compares every reply with a model. Seeds 0 to 1,199 passed; the suite runs 20. They
installed about 74,000 chunks, 30,000 of them with kept records, crossed 4,200 log gaps, erased 800 stores and repeated
700 reads because a range was withdrawn during the read.

The tests fail when any one of these safeguards is omitted: `skip_unavailable_mutations`, `copy_after_gap`,
`replay_after_chunk`, `wait_for_read_version`, `check_readable_from`.

On a real local cluster at 3,000 commits/s, a server whose rows were deleted copied 50 MB within a 3 s run, with no
failed commit or read, and the workload's verification passed. Copying at terabyte scale was not measured.

## Limits

- One shard has one chunk in flight. Up to four shards copy at once.
- A gap discards every row of the server, even if it missed only a few records. The log's retention decides how long
  an outage can be without that cost.
- Reopening after a full disk closes the store. If the open fails, this replica serves no reads until there is space.
