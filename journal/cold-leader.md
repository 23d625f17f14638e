# A leader without cached client rows

## Problem

On 46 machines, killing the leader's engine together with both standbys' gave takeovers of 4 to 31 s, and calls timed out ([size-tests.md](size-tests.md)).
The guess was that the new leader reads one client row for each commit and claim.

## Trace

**The additional round trip is not the cause.** The simulator ran the benchmark's 40 engines with 400,000 actors, 20,000 commits/s and a round trip of 2.5 ms. Nearly every request
missed the cache, yet all 30,000 actors were back after 777 ms. CPU time is free there, so the cause had to be capacity.

On one machine, we sampled the leader's counters and threads, and profiled it:

- Its `lease` thread rose from 0.65 to 0.8-0.97 cores, and stayed there until the preload had ended, 6 s or more later. The largest items were wake-ups of other threads,
  page faults, and rehashes of the cache, whose 128-byte slots moved at each doubling.
- Each miss was read at the commit point, so it waited for the replica's apply lag. The claims raise that lag, because each writes four or five system rows.
- All engines together were sure of only 2,048 claims in flight, against 16,384 credits for commits. By calculation, behind full credits that is a ninth of the capacity,
  or about 30 s for 150,000 claims at the observed 45,000 commits/s.

One machine never went beyond 6.2 s, so it is an inference that these also explain the 31 s.

## Changes

| Change | Its own effect |
| --- | --- |
| A miss is read at any version since the leader's start or the last eviction, and each shard chooses its own | In the simulator, with apply stalled for 180 of every 200 ms, the worst 100 ms after the election had 1,544 of about 1,900 commits instead of 508. The takeover took 1.7 s instead of 2.1 |
| Cache entries lie in huge pages that another thread maps, behind an index of 8 bytes each | The memory that the leader's thread maps and rehashes falls to 9 of 129 bytes for each slot. Not timed alone |
| The misses of 500 µs share a read | Not timed alone |
| The leader preloads 8,192 rows in a round trip; a standby still reads 1,024 | Not timed alone |
| The minimum window of claims is 4,096, a fifth of all requests | Not timed alone |
| Openings are packed into shared blocks, like commits | With the new cache, 1.7 to 2.0 µs of the leader's thread for each claim instead of 2.2 to 3.9 |

The simulated figures also include the other changes to the cache and its loading. For the total, f30419a and a build with all these changes ran alternately on an idle 32-vCPU VM, three times each,
with 40 engines, 2,000,000 actors, 60,000 commits/s and two faults 9 s apart. That build also contains unrelated changes. No call failed; the data was not verified.

| | Before | After |
| --- | --- | --- |
| Takeover of 150,000 actors, s | 3.2, 6.2; 3.3, 6.0; 3.1, 4.4 | 2.6, 3.5; 2.5, 3.6; 2.9, 3.9 |
| Recovery of the other actors, s | 6.7 and 7.5; four times none | 4.7 to 7.5 |
| Aborted attempts | 1.1%; 2.1%; 0.5% | 0.4%; 0.3%; 0.4% |
| Opening all sessions, s | 8.0; 4.7; 5.2 | 4.3; 4.6; 3.9 |

During the claims, the leader's thread is still at 0.8 cores, and forms about 380 batches per second with at most 256 claims each.

A lookup now follows one more pointer. In four alternating runs of `leader_pipeline_benchmark` with 2,000,000 clients on a busy machine, a commit took the leader's thread
1.62 to 1.80 µs with the old cache and 1.72 to 1.92 µs with the new one, so a cost of about 4% is possible.

## Not built

- **Dropping the generation row** would save one of a claim's three to five rows. `get_owner` would then need either the leader or a client's access to client rows.
- **One request for many claims** would save work on the nodes, but not the 15 µs that the three table servers together spend on applying, subscribing and reading for each session.
- **Counting the TTL from the contact clock's reading at a renewal** would end a lease about 50 ms sooner, but takes that time from a healthy lease's margin.

## A leader that is saturated

At 0.4.0, on one 32-core machine at a load average of 130 to 190, `bench.failover --cached-sessions --owner-leases` killed the leader and both standbys.
With 10 nodes, 200,000 actors and 10,000 commits/s, six takeovers took 3.2 to 9.6 s, against 2.7 to 8.4 s for 0.3.0 in alternating runs. With 16 nodes, 400,000 actors
and 15,000 commits/s, which exceeded that machine before the faults, four took 6.2 to 25.0 s. No call failed, no healthy lease ended, and the data passed verification.

[The fix](bugs/saturated-leader-delays-takeover.md) gives overdue claims half of the capacity. Each step waits for the appends in flight, [which are bounded](bugs/takeover-waits-for-appends-in-flight.md).
