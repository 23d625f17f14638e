# The continuous archive

A full backup loses every later commit, and cannot say where an item went. At 60,000 commits/s, 30 days of log are about 85 TB, so neither a restore
nor one player's history may read the log from its start. Only the chosen designs were built; the others were rejected on paper.

## The order of a log file

| Option | Objection |
| --- | --- |
| The cluster's records, with a key range for each file | Half a second of a game touches the whole key space. |
| Commits in version order, with an index of keys | A restore in key order needs an external sort, or a random read for each mutation. |
| Mutations in key order, with a table of commits that lists their keys (chosen) | Keys are stored twice, and a standby sorts each file back into version order. |

A restore is then a merge join of row files and log files, in parallel for each partition. A `clear_range` can begin far below the requested keys.
Reading all of them would defeat the index for a game that clears an inventory in each commit, so each index entry has the highest end of its subtree, as in an interval tree.

Every file costs a query a path from its root to a leaf, whatever its size. The writer therefore merges 16 files into one, up to 128 MiB. It removes the inputs at once, and a
reader that misses a file continues from its last key with the new manifest. A delay before the removal would have had to exceed the longest restore.

## Fencing and resuming

A lock file with a timeout would make safety depend on clocks. Instead, each change is the next numbered manifest, which only one writer can create.
That alone fails once old manifests are removed: a paused writer can create a number that its successor has used and removed. So a writer lists the directory after each
creation, and stops if a higher number exists. All pending work is a function of the manifest, and a failed write is handled as a crash.

The model test found one bug, in 1 of 1,500 seeds: a routine copy of stale rows that raced with an import counted as that import's copy, and left the versions between them unrestorable.

## Imports

The starting design had table servers write the files, and publication wait for the archive. That gives every server the credentials, and lets a stopped writer block the
prefix restores that repair an incident. The writer instead reads the range at the import's version. No later version is restorable during that copy, and a writer
that is absent for longer than the version retention leaves a gap. All rows also pass through the writer's machine.

## S3

Debian 12 has no AWS SDK for C++. Its libcurl 7.88 signs requests, but takes the path and query as they are and adds no `x-amz-content-sha256`, so the caller does both.
The binary loads libcurl on first use, so servers need no further shared library. Expat parses the listings. The writer tests at its start that the server enforces `If-None-Match`.

## Measurements

`bench/archive.py --rate 10000 --duration 15`, with 200,000 actors and a directory target, on a 32-core machine whose load average was about 70 because of other jobs.
The goals are stated for 60,000 commits/s, which these runs do not show.

| Figure | Three rounds |
| --- | --- |
| Greatest age of the newest restorable state | 0.65, 0.66, 0.66 s |
| Writer's CPU | 0.20, 0.18, 0.19 cores |
| Whole restore of the rows and 15 s of log | 0.78, 0.71, 0.75 s |
| Share of the archive that `history` read, worst of 100 players | 0.13% in each |
| Commit p99 alone | 15, 16, 23 ms |
| Commit p99 with the archive and two `changes` processes | 28, 32, 23 ms |

The p99 figures miss the goal of 10% in two rounds, on a machine that was too busy to attribute the difference. In another archive, of 310 MB, the history of the busiest
player read 1.0%, and the rollback of an idle player 0.03%.

## At 60,000 commits/s on an idle machine

These are alternating runs of aa33399e with 200,000 actors on a 32-vCPU VM. The archive's directory shares the disk with the logs, and two feeds follow all keys.

| Command | Commit p99 alone, ms | With the archive and feeds | Feed delay p99, ms |
| --- | --- | --- | --- |
| `bench/archive.py --duration 8` | 5.8; 5.5; 5.6 | 5.9; 6.4; 6.5 | |
| `bench/feed.py --archive --duration 8` | 6.3; 6.2; 6.5 | 19.3; 18.6; 18.4 | 7.3; 6.0; 7.9 |
| The same on tmpfs, for 5 s | 5.1; 5.6; 4.6 | 5.4; 4.2; 10.6 | 5.6; 4.0; 8.5 |

The feed delay meets its goal of 20 ms. **The commit p99 misses its goal of 10%.** In the first row, the lag was at most 0.83 s, the writer took 0.5 cores,
a verified restore took 0.85 to 0.88 s, and `history` read at most 0.22% of the archive.

The probable cause of the second row is a merge of 16 log files, for which the other rows' archives are too young. The writer wrote up to 128 MiB and then synced once, which
queues that file ahead of the log's writes, as [row files](compaction.md#stalls-behind-writeback) once did. Since b56c050e it syncs each 2 MiB.

**Neither the cause nor that change's gain is proven.** The host was contended during their comparison, and its contention fell from run to run. The cells are the commit p99 in ms,
alone and then with the archive and feeds, from the second command with `--repeats 1`:

| | First pair | Second | Third |
| --- | --- | --- | --- |
| Before | 1,291; 4,557 | 15.8; 30.5 | 15.0; 11.9 |
| After | 122; 349 | 35.9; 11.3 | 9.3; **6.3** |

Only the last figure has the median of an idle host, 2.1 ms. It equals the earlier p99 without an archive, and its feed delay was 4.6 ms. The cost to a backup's speed was not measured.
