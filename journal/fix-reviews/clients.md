# Review of the clients' fixes

By a model acting as tester (model-labelled), at commit 2541bb37. The servers and clients ran unchanged, as separate processes.
Faults were kills and pauses of single nodes and table servers, about 20 in each run of 25 to 30 s.

## Finds

| Find | In 0.3.0 | State |
| --- | --- | --- |
| [Repeated commits of a session swapped their order](../bugs/repeated-commits-swapped-order.md) | no | fixed |
| [A later commit overtook one that asyncio was checking](../bugs/checked-commit-was-overtaken.md) | no | fixed |
| [Open transactions slowed each garbage collection](../bugs/open-transactions-slowed-collections.md) | no | fixed, with a remaining cost |
| [A cancelled `consume` used attempts](../bugs/cancelled-consume-used-attempt.md) | not run; it released no claim | fixed |
| Handlers that block the event loop use the attempts of their whole batch: 15 of 20 messages became dead letters, each needing 0.2 s of a 0.5 s timeout | yes | open |

For the last one, any timeout in a batch could be treated like a crash. Each handler that really hangs would then stop its consumer
for a timeout of its own, which is worse than the bug.

## What held

| Load | Result |
| --- | --- |
| Python and Node.js consumers that are closed or fenced, with `max_attempts=1` | 2,310 messages, each handled once |
| Consumers of 0.3.0 and new ones on one queue, with faults, on servers of 0.3.0 and (after the fixes) on new ones | 2,283 and 3,849 messages, each handled once |
| Go and C#: cancelled consumers, openings and feed reads, with faults (after the first fixes) | 6,810 messages handled once; 2,577 rounds of openings left no claim or lease; no gap in a feed |
| Cached audits with mixed snapshot reads, and cancelled openings and feed reads in asyncio, on both servers | 6,146 audits without a wrong sum; 8,430 rounds left no claim or lease; no gap in a feed |
| Node.js readers of session events that time out, break and close, with a cache that is too small (after the first fixes) | 42,992 outside writes, each with an event |
| Node.js and Go over TLS with full disks | 25,261 commits, none lost, doubled or misreported |
| The conformance suite in six languages on servers of 0.3.0 (after the first fixes) | 1,838 tests passed |

After the fixes, 13,859 commits with mixed sequences and short timeouts kept their order. Before, 9 of 16,039 did not.

## Changed tests

| Change | Verdict |
| --- | --- |
| Two expected refusals became correct functions | Stricter. Their variants with a proxy are gone, but they were the easier case. |
| The test of a waiting thread timer moved | Stricter: it keeps `run`, and adds blocks and explicit commits. |
| The end of `asyncio.run` has status 1 after a failed run | Justified: status 0 hid an outcome. |
| The test of a cancelled opening also covers `delete_client` | Stricter. |
| The drivers get a TTL as a float | Neutral. |
| The simulator's queue workload draws no token and leaves `out_of_space` to the consumer | Justified: the library now does both. |

The tests that 0.3.0 deleted were rewritten in part, not restored. This review did not compare them case by case.

## Leads

- A `KeyboardInterrupt` inside a blocking handler counts as its failure.
- An outage that outlasts the timeout during a handler's read may count as an attempt.
- A caller-owned commit that times out while it waits is aborted by an earlier commit that is still waiting.
- Not tried: loads in C and C++, partitions, restores under consumers, gevent, sanitizers.
