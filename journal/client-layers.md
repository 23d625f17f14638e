# Tuples, range iterators, queues and packages

Applications wrote key encodings, paging loops and polled timers by hand, once for each language. Each is now written once in C++.
The times are the ranges of three runs against a local cluster, on 32 cores at a load average of about 40, so trust only their ratios.

## Range iterators

A row limit alone does not bound memory, because a value can have 1 MiB. A page therefore also ends at 1 MiB. Read-ahead widens a
transaction's conflict range, so it starts only when the caller asks for a second page.

| Python | `get_range` | `iterate_range` |
| --- | --- | --- |
| 200,000 rows of 100 bytes, per row | 1.0 to 1.3 us | 0.8 to 1.2 us |
| 400 rows of 512 KiB, per row | 2.6 to 2.7 ms | 1.6 to 2.3 ms |
| Growth of the peak memory for those | 379 MiB | 0 |

Node.js bulk reads had cost 6 to 8 times Python's, with one Node-API `Buffer` for each key and value. Strings now share buffers of 8 KiB, and
`getRange` takes 1.8 to 2.0 us per row. One buffer for the whole result would let a single retained row keep all of it alive.

## Snapshot reads

A scan masks the empty gaps that it has read, and a later read of a masked gap records no conflict range. A snapshot scan must therefore
mask nothing. The reads of a cached session have several versions, so `add_read_conflict_range` names the oldest version and the oldest
pending commit that the attempt has read. That can cause a needless repetition, and misses no write.

Leaving all snapshot reads of a cached session unvalidated was wrong: in 51 of 306 calls, a cached key and an uncached one showed a traded item
twice or not at all. They now go to the servers at one version; see [the bug](bugs/cached-snapshot-read-saw-aborted-write.md).

## Queues

`enqueue` must not read, so it cannot remove the schedule row of the message that it replaces. The consumer discards a schedule row whose
time or token differs from the message's. With the time alone, a replacement took the position of its predecessor. The token is a hash of the
commit's identity, because a repeated commit must have the same writes.
A claim moves the message to the time at which the claim expires, so expiry needs no further mechanism.

| asyncio consumers | Time per message |
| --- | --- |
| One | 4.2 to 4.4 ms |
| Four, in separate clients | 2.1 to 3.9 ms |
| One with `concurrency` 64 | 0.14 to 0.18 ms |
| One with `concurrency` 256 | 0.11 to 0.12 ms |

Separate consumers compete for the same first row, so `concurrency` gains far more. Its default is still 1: that keeps the order.

## Node.js and fake timers

Capturing `setTimeout` at import would fail if a test framework has faked it earlier. The client's own thread now provides the delay, and the
turn of the event loop that drains microtasks.

## Packages

The wheel's backend uses only the standard library, so an installation from git needs no package index. Both packages include the server, so
that `start_cluster` needs no setup. The price is a source build of 18 CPU minutes without a compiler cache. Ports, data and kills are
handled by `tillerkv test-cluster`, which ends with its standard input, so a killed test leaves no process behind.
