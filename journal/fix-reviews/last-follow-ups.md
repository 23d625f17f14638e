# Review of the last follow-up fixes

By a model acting as tester (model-labelled), at commit 1a93e906. It covers the backlog of connections, the rounds of log pages, the limit on ended leases,
restores past a missing log file, and the order of cancelled asyncio commits. The servers and clients ran as separate processes.

## Finds

[The end of `asyncio.run` dropped a `run` that waited behind a commit](../bugs/exit-dropped-run-behind-commit.md). It is fixed, with the limit that its page states.

## What held

| Load | Result |
| --- | --- |
| Values of up to 1 MiB, directly and through proxies that stall and reset, with and without TLS; 18 pauses, 5 kills, and 23 closes directly after 20 commits | 2,920 rows of 900 MiB and 12,419 reads were right, and a feed had each row once, in order |
| 2,000 current feeds beside 16 MiB/s in commits of 4 MiB | The lag stayed below 0.1 s |
| 1,000 feeds that resume from old cursors | They caught up within 6 s, and a current feed waited for at most 0.36 s |
| 8,000 ended leases with values of 4,096 bytes | A new engine opened its lease |
| The model of archives and standby clusters, twice: 464 commits and imports, 13 deleted or overwritten files, 8 clock steps | 410 scans by version and 72 by time were right, as were both promotions and full restores |
| asyncio with the fix: random checks, cancellations and closes | 4,214 commits in order |

One run of the model reported the exits of a follower and a writer. The load had unmounted the target while a writer was starting, which evidently began a new archive in the empty directory, as the manual says.

## Changed tests

`EndedLeasesThatOwnIdsAreLimited` is as strict as before. Its expected count follows the documented limit, which no release had, with the same tolerance of 2.
It still requires the refusal after an election and the success after a claim, and now also that more leases can end than can be live. The limit itself, and so the memory, has doubled.

## Leads

- By reading: ended leases that nobody claims count toward the same limit. With over about 20 MiB of them, the end of 10,000 leases of the largest size still blocks `open_lease` until some IDs are opened or deleted.
- Not tried: sanitizers, mixed releases, and the memory of a backlog with TLS.
