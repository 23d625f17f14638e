# Purging cleared values

## Problem

A cleared value stayed in the files for an unbounded time: in a sorted run until a full compaction, in the checkpoints that link to that run, in the retained log,
past the end of a recycled segment, and in the log of a former member, which nothing trims.

## Decision

| Question | Chosen | Rejected without being built, and why |
| --- | --- | --- |
| Where the state is | In the command, which repeats one request to every server | In the topology: it would outlive the command, but store the prefix, which often names the person |
| Old versions | Wait until the GC watermark passes the deletion | Raising the watermark: one purge would end every open snapshot and backup |
| Rows | Compact level 0 and the files that overlap the range, then wait until the history drops its links | A full compaction: it rewrites the store for each player |
| Log | Continue in a new file, reuse no earlier one, and trim | Rewriting records: replicas store identical, checksummed bytes |
| When to trim | Only records below the GC watermark | At once: a feed or an archive writer that is a second behind would lose its position |
| A former member | It adopts a member's base | Trimming through its own commit point: that leaves its uncommitted tail |

## Costs

- A purge waits for the retention period once, and under writes a second time for the history. Compacting earlier would save that, but a copy may write old versions until the watermark has passed them.
- The whole log before the purge is trimmed, for all keys.
- Keys can remain, in shard boundaries, RocksDB's manifest and the list of cached ranges.
