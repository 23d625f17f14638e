# Open snapshots and read memory

[gc-watermark.md](gc-watermark.md) replaces the parts about copies.

All figures are single runs on one 32-core machine that other builds and tests kept busy, so only large differences count.
"Before" is 05028c2. The figures marked *reported* come from the fault reports and were not measured again.

Later fixes replaced several of these rules: see bugs/closed-snapshots-displace-open-one.md, bugs/copy-slowed-by-short-snapshots.md,
bugs/snapshot-opened-during-copy.md, bugs/expired-pins-displace-snapshots.md and bugs/restart-drops-pins.md.

## Problem

A pin was one number that held back the horizon. That was too weak for the snapshot, and too strong for everyone else.

| Fault | Cause |
| --- | --- |
| A snapshot expired under a retention below 10 s | The client sent its first pin after 10 s. A node dropped a pin unless it was already connected to the table server |
| A snapshot expired when its replicas were rebuilt | A copy held only the version at which it was made |
| A snapshot blocked every drain and move | A move waited until the horizon had passed the copy, which was how moves protected snapshots |
| Merges stopped with half of the disk free | The compactor summed the inputs of all merges since the oldest checkpoint. Most of those files had been deleted |
| A scan at a later snapshot took 27 s and stalled commits for 30 s (reported) | The history kept six checkpoints, the oldest three of them, so the scan merged over 1,000 flushes. The flush thread waited for that read |
| A forgotten snapshot filled every disk | No limit |

## Getting the pin to the servers

| Option | Verdict |
| --- | --- |
| Pin when the snapshot opens | Every `snapshot()`, however short, would extend a short retention to the 60 s of a pin |
| Pins with owners, acknowledgements and releases | Needs ordering across node failovers, and state that survives them |
| **Repeat the list of open snapshots** | Chosen. The client sends it when a snapshot is 100 to 200 ms old and then each second; the node repeats it every 100 ms for a second. Lost connections, restarts and new servers need no code of their own |

A pin still lasts 60 s, which covers outages. One that was renewed within 3 s counts as *open*: only those are copied and
listed. The client used to send only its oldest version. It now sends up to 64, because the others must outlive its revocation.
A table server does not raise its horizon for 3 s after a start, since replaying the log can pass a whole retention period at once.

## Copies carry the snapshots

| Option | Verdict |
| --- | --- |
| Block the move | The old design. It cannot help a rebuild, and a backup holds its pin for hours |
| The former replica keeps serving old versions | No help after a drain or a lost disk. Merged routing segments would have to be split again |
| Copy every version since the horizon | Needs a second scan interface over all layers, and transfers a history that is unbounded for a hot key |
| **Read each chunk again at each open snapshot** | Chosen. It uses ordinary reads. The target stores the oldest, then the differences. The request carries a digest of the previous reply, so an unchanged chunk costs the source a scan and no transfer |

The cost grows with the snapshots, so only the oldest 16 are copied. A snapshot that fails two reads of a chunk is omitted from the rest of
that range: redundancy comes first.

The target then holds single versions below the start of its continuous history. `PastRanges` records them. It also solves a second problem:
the versions of a key must not decrease in the store, so a range that was dropped at version D cannot be copied at a version below D. The store
still has those rows, however, and `PastRanges` records that too. After a gap in the log, the rows are now cleared at the last applied version
instead of the log's base, so that snapshots opened during the gap can be copied.

A snapshot that opens while a copy runs may be missing from the chunks of its first 200 ms, and so from that copy. The planner therefore
runs at most two copies of one shard at a time, and the third takes the snapshot from the remaining replica. This is not a proof: a third copy
that started within 200 ms of the snapshot's opening and after the end of the first would miss it too. The result would be
`transaction_too_old`, never a wrong row.

A drain with an open snapshot and a retention of 15 s now takes 17 s. Before, it did not end (reported).

## Limiting the history

The history is measured by inode, newest file first. One pass gives the exact size of the replaced files for the compactor, the bytes that only
pins retain, and the lowest checkpoint from which the history fits. The first idea was to revoke one pin and look at the disk again. Deletion is
asynchronous, so that either revokes too many or is too slow for 4,096 pins. A version to revoke up to is idempotent. A revocation is final, and one failed
`statvfs` reads as a full disk, so it takes two measurements.

Overwriting 80 MiB of rows with 900 MiB under a pin, on a disk of 2 GiB:

| | Unmerged files after 600, 700, 800 and 900 MiB | Free MiB at the end |
| --- | --- | --- |
| Before | 4, 54, 104, 154 | 790, and falling |
| After | 2, 2, 0, 2 | 1,586; the pin was revoked after 800 MiB |

Not built: keeping only the files that the pinned versions need, and deleting the flushes between them. That would bound a pin by the size of the
database instead of by the writes. It would end the promise that all later versions stay readable, and recovery would have to handle gaps.

## Slow reads

- Each pin keeps the checkpoint before it, and the limit of six applies only within the retention period. The scan of 100,000 rows that took 27 s now takes
  0.23 s, against 0.15 s at a new snapshot. The slowest commit during it took 98 ms.
- The flush thread no longer waits for the reads of a replaced state. `RetiredStates` frees the state and deletes its files later. Only the shortcut that deletes
  the files of a cleared range waits, for up to 100 ms, and otherwise leaves them to a merge.
- A scan's budget counts its layers, and point reads at old versions stop after 20 ms.

A rebuilt replica has no checkpoint near a copied snapshot, because every flush of the copy holds rows at that version. With about 200 such flushes, a scan of 200,000
rows of 1 KB took 1.6 to 2.4 s of CPU time. The linear search over the layers seemed the obvious cost, but a heap gave only 1.6 to 2.0 s, and short scans took 3.9 to 4.8 µs
against 3.0 to 4.4 µs (two alternating runs each). It was not kept. A copy of thousands of flushes would need an index of the key ranges that each holds at old versions.

## Memory of pending reads

Seven nodes, each with one client that keeps 1,000 reads of a 1 MiB value pending. Peak resident MiB:

| | Table server | Node |
| --- | --- | --- |
| Before: 64 MiB of unsent replies for each connection, then refusals | 5,965 to 6,536 | 167 to 267 |
| Reads wait on the table server while their connection has 1 MiB unsent; no hedges behind a backlog | 181 to 188 | 211 to 310 |
| Also, reads wait on the node within a window of 8 MiB for each client | 91 to 94 | 56 to 87 |

The size of a reply is unknown until it arrives, so the window uses a moving average, and hard limits remain behind it.

The first step alone failed `StaysWithNodeThatDrainsBacklogOfReads`. On a saturated link, 600 reads caused 1,191 hedges. The duplicates used to queue
behind the useful replies; now they competed with them, and reads expired. A read is no longer hedged to a replica whose backlog is longer than its wait so far.

## Trimming past a healthy server

A server flushed after 30 s or 1 GiB of its own writes, and the log was kept for 4 GiB of everyone's. Above 4 GiB in 30 s, a server with few writes was always past the limit.

| Option | Verdict |
| --- | --- |
| Never trim past a connected server | The log has no bound if its flush hangs, and the trim still follows the moment that it restarts |
| Flush every few seconds | Many small files on every idle server |
| **The leader requests a flush at a quarter of the limit** | Chosen. A server receives only its own part of the log, so only the leader knows the size |

A test with a simulated server covers this. A real run at 160 MiB/s was stopped after about 15 s for lack of disk space, so it shows only that the log was first trimmed at about 1 GiB.
