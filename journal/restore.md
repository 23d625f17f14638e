# Restores from an archive, and the standby cluster

## Problem

A backup had one version, a prefix restore could not know which trades it would cut in half, and a lost shard or region lost everything after the last backup.

## Replay

A full restore merges the row files with the key-sorted log in the client, and imports the result. It reads everything twice, so that a damaged file is refused while
the cluster is still empty; the first pass also cuts the rows into blocks and supplies the placement sample. A standby must serve each state in turn, so it replays through the leader.
Both were measured by `bench/restore.py` (100,000 actors, 1.8 million commits, three runs, 32 cores that other work loaded to between 10 and 28):

| Path | Commits/s | Multiple of 60,000 |
| --- | --- | --- |
| Merge and import, as the whole command | 1.36, 1.49 and 1.50 million | 23 to 25 |
| Through the leader | 233,000, 231,000 and 284,000 | 3.9 to 4.7 |

The standby's median lag was 0.70, 0.58 and 0.54 s, and its maximum 3.1, 0.87 and 0.81 s. Including the final drain, the source reported 35,000, 56,000 and 60,000 commits/s in those runs.
The follower is one thread that merges no writes to the same key; neither was worth changing at this margin. Logs of hours were not measured.

## The cursor

The cursor is a system row that each replay writes with its mutations. A cursor in the topology would have cost a topology record for each request, and a leader that reads the
row would have needed a third loader. Instead the leader remembers the cursor of its own last replay, which lets a follower keep 8 requests in flight. A new leader accepts a request
only if nothing was written after the version at which the follower read the row.

An import has the same condition, or a paused follower could publish old rows over newer ones. Its record cannot write the cursor row, so the published job's fingerprint is the cursor until the next replay.
A gap in the archive is an import of the whole key space, during which the standby stays promotable.

The follower ends owner leases and shifts their IDs as it replays, so a promotion is one topology record and reads no rows but the cursor.

## When to promote

| Rule | Result |
| --- | --- |
| The cursor has stood still for 2 s | Wrong: it also stands still during an import. That import and 100 later archived commits were dropped. |
| The cursor has reached the archive's end that it stores | Wrong: that end is stale during an import or a pause. Promotion came at version 286 of 611. |
| The same, with an end that the follower read after the call | Chosen. |

A third rule counted a follower as ended once it had caught up and was silent for 15 s, so that a standby would serve within 30 s without one. A follower that was only paused
then cost 20 of 21 archived commits, with exit status 0. That rule is gone: without a report, `promote` needs `--force`.

## Imports with a replica down

Waiting for all three replicas made every import and prefix restore fail while a zone was down. A replica without the files already copied the shard at the publication, so the leader now
omits one that has been down for 6 s. At first a move to that server still delayed the publication until the dead-server timeout: the test took 64 s, and 10 s once that move was ignored.

## Speed of a restore and a standby cluster

These are three runs of `bench/restore.py`, with 100,000 actors and 60,000 offered commits/s, and both clusters on one shared 32-core machine.

| Measure | Result |
| --- | --- |
| Full restore with 30 s of log | 1.2 to 1.3 s, of which 0.3 to 0.4 s without the log |
| Standby lag | Median 0.5 to 0.7 s, maximum 0.8 to 3.1 s |
| Catch-up of a standby | 231,000 to 284,000 commits/s |
| From `promote` to the first commit | About 1.5 s |
| Share of the archive that one player's rollback reads (two runs) | 0.04 to 0.05% |
