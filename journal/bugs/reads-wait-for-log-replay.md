# Snapshot reads wait after all replicas of a shard restart (open)

- **Finder:** A model, in fault tests: reads stalled for up to 6.5 s after a total power loss.
- **Cause:** A replica restarts at its last flush, which is up to 30 s or 1 GiB of writes old. Later versions exist only in the log until it has replayed them.
- **Test:** `RestartReadTest.ExpectedFailureReadsCommittedVersionWhileAllReplicasReplayLog`, which injects a slow replay.

Three nodes and three table servers on one busy machine (load average above 100) ran `bench` at 20,000 actions/s for 24 s, and were killed with SIGKILL.
The page cache stayed warm. Each row is one run, and gives the time from the restart to a read at the last committed version.

| Restarted | Unflushed records on one server | Seconds |
| --- | --- | --- |
| The table servers | 8,681 | 1.4 |
| All servers | 3,723 | 2.1 |
| All servers, after 33 s without writes | 0 | 0.7 |

That fits the replay as a cause, but does not reproduce the 6.5 s.

An attempt flushed after 16 MiB of writes instead of 1 GiB, which adds no flush under a light load. Each cell is one run, at a load average of 98 to 134:

| Restarted | Flush after 1 GiB | Flush after 16 MiB |
| --- | --- | --- |
| The table servers | 1.4 s, 7,027 unflushed records | 1.5 s, 1,243 |
| All servers | 1.2 s, 5,203 | 0.8 s, 1,950 |

It was not kept: the gain is below the difference between equal runs, and it multiplies the flushes under load. Other options were not built:

| Option | Why not |
| --- | --- |
| Serve the flushed version | It is a wrong answer for a read at a later version |
| Read the keys from the log | The log has no index of keys, so each read would scan what the replay scans once |
| Flush every 5 s | Only shortens the wait. Under a light load, pins would reach their limit of 8,192 flushes after 11 hours instead of 68 |
| Flush the rows before acknowledging a commit | Puts a table file on the path of every commit |

**It breaks no promise.** P5 covers the reads during an election, in which the table servers keep running. The manual tolerates one replica of a shard being down, and says that snapshot reads
can wait after all machines restart. Each such read is right, or fails at its timeout with a retryable error.
