# The limits of reservations let a `run` starve

Found by a model reading the code (model-labelled). At each limit, the leader let a write pass, which ended the reservation. The `run` then conflicted until its timeout.

| Limit | Fix | Test |
| --- | --- | --- |
| 2,048 held commits, or 8 MiB | A further commit gets `overloaded`, and waits in its client. It passes only in the last second of its call | `RunCommitsAgainstMoreWritersThanLeaderHolds`, `RunCommitsAgainstMoreBytesThanLeaderHolds` |
| 8 s | A reservation lasts as long as its attempt needs, up to the 30 s of a transaction. A writer waits for one such reservation, but never beyond its timeout | `FunctionLongerThanReservationCommits`, `FunctionLongerThanHoldOfNodeCommits` |
| 1,024 reads | The leader keeps a copy of the others, which are sorted, and searches it. Only the keys that were read delay their writers | `RunCommitsWithBusyKeysBeyondReservedReads`, `AscendingReadsTest` |

The first two need the writer's deadline, so every commit now carries it. The commits of older clients carry it only below 10 s, and otherwise pass as before.

**Cost.** Up to 5 bytes for each commit. A slow function delays the writers of its keys for up to 30 s instead of 8 s. A refused commit of a session can be overtaken by a later one, and is then `aborted`, as after any other refusal.
The leader's thread passes once over the further reads, and all such copies together may take 16 MiB. None of these costs was measured.
