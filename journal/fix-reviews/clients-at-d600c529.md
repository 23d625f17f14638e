# Clients at d600c529

A model that wrote none of the code tested the clients (model-labelled), on an overloaded machine. All finds are on unchanged programs.

## Finds

| Find | Kind | Failing runs | Failing controls | State |
| --- | --- | --- | --- | --- |
| While `worker.terminate()` stops a Node.js worker, `get` yields `undefined` for a present key and the commit is still sent. `run` succeeds without a commit. | Loss | 3 of 3 with a delay, see below | 0 of 1 | Fixed by 9679bcc0 |
| After all nodes briefly refuse a client's certificate, a session's older commit with an unknown outcome overwrites a newer one. | Wrong answer | 3 of 3 | 0 of 2 | Fixed by c318973e |
| After such a refusal, `close` has succeeded without releasing its ID, a timed-out claim is never released, and `delete_client` reports `permission_denied` for a deletion that took effect. | Wrong answer | 3 of 3 | 0 of 1 | Fixed by c318973e |
| In C, an iterator ends normally without the rows of a page whose future was freed, even after a late cancellation. | Wrong answer | 3 of 3 | 0 of 1 | Fixed by 8bd91d79 |
| While the disks that hold both rows and log are full, a session's read-only `run` fails, with or without a cache. `db.run` still reads. | Other | 7 of 7 | 0 of 2 | Open when this was written |
| While the row disks are full, a cached session with 256 callers uses up a million sequences in 4 to 6 minutes. Its reads then fail until space is free. | Other | 2 of 2 | 0 of 1 | Open when this was written |

The first find needs the terminating thread to be delayed inside Node.js. That happened by itself in 1 of 1,140 terminations, and once in the load below.
With a debugger that paused that thread for 30 ms, 44 of 60 workers showed it, and 0 of 180 after the fix. The scripts of the next three finds each passed once after their fixes.

## What ran

New loads in Go, C#, Node.js with workers, asyncio and blocking Python cancel, time out and close calls at random. They use runs, explicit and repeated commits, own sequences,
sessions with and without caches, leases, consumers, watches and feeds. The checker compares outcomes, records, reads, call order, fences and messages with a change feed.
No violation was planted to test it. It does not check that a watch or a session event arrives.

The faults were kills and pauses of servers, pauses and partitions of clients, lost replies, outages of all nodes, full disks and `delete_client`. All runs but one used TLS.

| Clients and servers | Transactions | Committed | Result |
| --- | --- | --- | --- |
| d600c529; one of five runs on servers of 0.3.0, and one with Go's race detector | 213,923 | 69,073 | The first find, and the dead letters under "Leads left" |
| Clients with the fixes above; the second of two runs has the one for Node.js | 102,500 | 40,833 | No violation |
| Go, C# and Python of 0.3.0, on servers of d600c529 | 33,583 | 14,632 | 48 dead letters, probably from the known bug of cancelled consumers in 0.3.0. Nothing else |

- 2,200 C, Node.js and Python processes exited during TLS handshakes and calls. None crashed or hung.
- A cached session, a watch, a feed and a consumer gave no wrong answer through the loss and refill of their shard, in one run.
- An earlier tester's model check of reads passed with 10,465 calls, splits and long outages. So did the one of ownership.

## Earlier leads

| Lead | Verdict |
| --- | --- |
| `tillerkv_read_page` skips the page of a freed future. | Reproduced, as the fourth find. |
| Go and C# were only read. TLS, lost shards and clients of 0.3.0 were not run. | Run, as above. |
| Further forms of a half transfer at the end of `asyncio.run` | Only read. None was found beyond the known issue. |

## Leads left

- With `max_attempts=1`, 2 of 517 messages became dead letters in a run that closed each database within 150 ms, under faults, and terminated workers. The known issue of two expired claims would explain it. That is not proven.
- By reading, a release or an acknowledgement still gives up after a brief `wrong_cluster` or `protocol_error` from all nodes.
- A consumer ends with `range_lost` if its queue's range is lost. The manual says that it waits through restores.
- Not run: a C++ load, wrong clocks, gevent, uvloop, Python 3.12 and 3.13, and sanitizers.
