# Cached sessions: the client's pipeline and the leader's checks

## The problem

A stateless action costs three round trips, and an actor's next action waits for its commit. On separate machines one actor
reached about 120 actions/s, and the hottest actor of the `arcade` workload fell behind for good. The rules that replace this
([session_pipeline.h](../src/client/session/session_pipeline.h)) were model-checked before any code existed. This entry covers what
the model leaves open. Simulated figures are exact for their seed. The others come from a machine with 32 cores at a load average
of 25 to 90, and are only indicative.

## How reads name their origin

| Option | Objection |
| --- | --- |
| One snapshot per attempt, the oldest that it used | A read of an own write would conflict with that write. |
| A version in each packed read | Changes the format that the conflict index, reservations and prefetching all parse, also for stateless commits. |
| **`reads` stays one list; `read_groups` divides a prefix of it** | A large request needs one stepped check per group. |

A commit whose reads have one version sends no groups at all. A request has at most 256 groups. An attempt that needs more, or whose reads exceed the
size limit, waits for the pipeline to drain and runs again at a confirmed version, from the servers.

## The overlay

It is a list of packed commits, with an ordered index that the first read builds. A typical actor acts every 33 s, so its commit
leaves the overlay before any read, and is never indexed. A rejection rebuilds the index, because entries of the discarded commits have replaced older ones.

- **Versionstamps.** The first plan was to rewrite a landed commit with its stamped keys. That rebuilds the index at each landing of an
  actor that appends to a log. Instead, the key's whole prefix is treated like an `add`: pending, it blocks the read; landed, it sends the read
  to the servers until the cached range has the commit.
- **Range reads outside the cache.** Splitting the request at each overlaid key would take a round trip per key. The servers return the whole range,
  and the client splits only the recorded reads.
- **A range that is behind** is never awaited. The servers answer in one round trip, which a stalled stream would not.

A random test compares every read with a serial execution, over partly cached keys and stalled notifications. Without writers from outside it requires
zero aborts, which shows that the splitting is exact. It found nothing. Rereading the code found one wrong result, in `begin`: a read-only commit that timed out had moved
its reads into the pending request, so a second `commit()` validated nothing.

## What depth costs

Simulated: one actor, two values of 160 bytes per action.

| Depth | Actions/s at a commit latency of 4.8 ms | At 15.6 ms (5 ms for each of three round trips) |
| --- | --- | --- |
| 1 | 209 | 64 |
| 16 | 3,336 | 1,024 |
| 64 | 12,704 | 4,064 |
| 128 | 24,576 | 8,064 |
| 256 | 45,568 | 15,616 |

The client row holds 11 bytes for each pending commit. Writing it with each commit makes the log grow with the square of the rate, so a
pipelined commit leaves that to the end of its batch. Log bytes per commit, with evenly spaced calls:

| Rate and depth | Row with each commit | **Row once per batch** |
| --- | --- | --- |
| 3,000/s, 16 | 594 | 540 |
| 20,000/s, 128 | 1,684 | 537 |
| 40,000/s, 256 | 3,229, and only 35,895/s | 530 |

Depth 1 writes 435. Only pipelined commits keep more than 16 outcomes inline. Raising the limit for all would make a session with
unacknowledged outcomes rewrite up to 3 kB with each commit.

## Adaptive depth: rejected

When a saturated client thread let its caches fall seconds behind, 56% of the attempts aborted at depth 16, and 25% at depth 1. I expected that halving the depth at each
conflict, and adding 1 for each commit that lands, would save that work for free. Simulated, with an outside writer on 1 of the actor's 20 keys:

| Outside writes/s | Depth | Fixed: actions/s, aborts | Halving |
| --- | --- | --- | --- |
| 10 | 16 | 3,018, 5% | 2,990, 5% |
| 50 | 16 | 2,392, 23% | 1,956, 27% |
| 200 | 16 | 930, 60% | 737, 53% |
| 10 | 128 | 22,776, 5% | 22,428, 5% |
| 50 | 128 | 14,833, 30% | 11,694, 35% |
| 200 | 128 | 974, 93% | 930, 67% |

It loses throughput everywhere, and saves work only where most attempts abort anyway. It was three lines, and was not committed.

## Opening

Opening is conditional, so that a delayed copy cannot fence a later session. The condition was the current generation, which took a round trip to learn.
It now also passes if the client row is unchanged since a version that the client has seen. The leader's cache already has each row's write version, so
nothing is stored. A client that has seen no version yet, or whose predecessor is still committing, takes two round trips.

The ranges load while the fence is in flight: a range that predates the old session's last commits receives them like any other write. A client that replaces
many of its own sessions defers their final acknowledgements, which had doubled the leader's requests. Together, these two changed
the reopening of 50,000 actors under load from 1.9, 3.8 and 4.8 s to 1.5, 3.7 and 2.3 s, in alternate runs. The noise exceeds the difference, and they were not measured apart.
Deferring every acknowledgement was tried first; the test that a reopened session leaves no rows then failed.

## Client cost

| | |
| --- | --- |
| CPU per action of one actor, depth 16 to 256 | 16 to 19 µs |
| The same over 50,000 actors, `arcade` | 42 to 55 µs, against 22 to 29 µs stateless |
| CPU per opening | 10 to 16 µs |
| An idle session, without its ranges | 576 bytes in three objects |

The profile over many actors is flat, and led by functions that first touch an actor's rows and state. The client now does the shard replica's work of finding and updating rows.

## Cost to stateless mode

| Alternate runs, before and after | Before | After |
| --- | --- | --- |
| Client CPU per commit, 4 runs | 15.8 to 16.6 µs | 14.6 to 18.2 µs |
| `leader_pipeline_benchmark`, lease thread per commit, 8 runs | 1.28 to 1.60 µs | 1.36 to 1.67 µs |
| Instructions of a decision outside the conflict index, by callgrind | 3,930 | 4,100 |

The lease thread was slower in 7 of the 8 pairs, by up to 16%, at a load average near 100. Its profile attributes under 1% to the changed functions, so the
cause is not established. A queued request had grown by 16 bytes; reordering its fields recovered 8 afterwards.

## Smaller decisions

- **A discarded function is awaited** before the next one starts, so that functions never overlap. Its reads fail at once. Only a timeout or cancellation lets the session move on.
- **Read-only calls commit.** A validation would save a small log entry, and stall the pipeline for a round trip.
- **A full disk** fails a call at once while no copy of its commit has been forwarded; see `bugs/cached-call-on-full-disk.md`. The model does not have that rule.
