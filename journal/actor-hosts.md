# Actor hosts

## Problem

With one session for each actor, a start and a takeover cost one commit for each actor, and every actor takes memory whether or not it plays. 10,000,000 actors needed 30 to 58 s to start.
Each application also wrote its own assignment, takeover loop and deduplication of requests.

## Design

[The manual](../docs/actor-hosts.md) has the interface, and `src/client/host/host_state.h` the rules. Ownership is by group, so a takeover writes 16,384 / N rows. The leader has no code for hosts:
the fence is an ordinary read of the group's row. No modelled rule changed, so the Spin model did not.

| Question | Choice | Reason |
| --- | --- | --- |
| An actor's pipeline | A subclass of the cached session's, which borrows a session while it has pending commits | Order, retries and timeouts have one implementation, which the same checker covers |
| The version of the fence's read | The directory's current one, added at submission | The version of the row's write falls below the leader's conflict floor after 30 s |
| After a conflict on that row | The actor waits until the directory has reached the conflict's version | A retry would name the same old version |
| The pool | 8 sessions at first, and at most 32 openings at a time | During an outage every actor with a call waits, and the new leader would first open a session for each |
| The rows of request IDs | Under `request_prefix` + `\0calls/`, with one summary row | With a template such as `actor/{}`, one actor's prefix is a prefix of another's |
| Deactivation | An ordered map whose key is updated only when the entry reaches the front | A call writes one timestamp |
| Bindings | The C API has a call object that is a source of runs, and two steps for a request's result | Each language keeps its one loop of attempts |

## Verification

`simulator --actor-hosts` checks one owner at a time, call order, at most one effect of a request ID, and learnable outcomes. About 1,200 seeds passed. Omitting any of five safeguards fails within 8 seeds.
Its seeds have no availability check, because a call waits by design while its group has no owner.

The simulator found one bug. An ended lease was forgotten while a pool of the same name was still claiming its client IDs. The release now repeats until the lease's listing is empty.
A tester found [another](bugs/ended-lease-confirmed-again.md).

## Measurements

All are from one machine with 32 cores, which other builds and tests kept at a load average of 105 to 140. The modes ran alternately. [Another page](target-preview.md) has 200 hosts on separate machines.

**Failover.** `bench.failover --nodes 4 --actors 100000 --rate 4000 --faults leader_sigkill`, with a TTL of 500 ms. The leader's engine stops too. All runs verified.

| Milliseconds | Hosts, 6 faults | Owner leases with cached sessions, 2 faults |
| --- | --- | --- |
| Player wait | 681 to 831 | Not reported |
| The other players' p99 | 63 to 152 | Not reported |
| Until the lease has ended | 545 to 644 | 602, 604 |
| Until the takeover has ended; with hosts, that includes the players' commits | 704 to 916 | 1,245, 1,402 |
| Start, until every actor can commit | 139, 175 | 1,643, 1,752 |

At a load average of 44, with 40,000 actors, the player wait was 633 to 689 ms. The lease's end is most of it.
50 hosts that started together owned all groups after 680 ms, and were balanced after 1.7 s.

**Cost of a call.** `bench.actors`, 500 actors with one call each; three runs of 15 s. The goal is at most 10% more than a cached session.

| | Cached session | Host |
| --- | --- | --- |
| C++: client CPU time for each commit, µs | 15.9, 16.4, 17.2 | 16.7, 18.0, 20.1 |
| C++: commits/s | 15,700, 17,400, 20,100 | 14,500, 17,800, 19,300 |
| C++: the leader's CPU time for each commit, µs | 8.2, 8.7, 9.5 | 8.0, 8.4, 10.7 |
| asyncio: client CPU time, µs | 91, 97, 101 | 85, 102, 124 |

The medians differ by 10% and 6%, which is less than the runs do, so the goal is not demonstrated. The leader's cost of the fence's read is below this noise.
In runs of 3 s, where the claims, the pool's growth and the caches' loads weigh more, the medians differed by 14 to 26%. A profile showed cache misses in the actor's lookup, and the allocations for a longer client ID.

**Churn.** One host, 2,000 actors, 1,000 actions/s, three runs of 8 s. `--churn 150` is the target's ratio of deactivations to actions.

| | Without | With |
| --- | --- | --- |
| p99, ms | 25, 26, 35 | 34, 26, 28 |
| Actions that missed their cache | 23% | 34% |

With 20,000 actors at 4,000 actions/s, the host's thread did not keep up on this machine. The p99 was then 167 to 1,496 ms without churn, and 1.1 to 3.6 times as much with it.

**Memory.** A host of 20,000 actors started with 6.2 to 7.0 MB, and one of 200,000 with 6.2 MB. An active actor then took 1.7 KB when it had run about once, and 3.5 to 4.1 KB under more load.

**System calls.** At 500 actions/s, of which 93% missed their cache, an action took 3 calls of `epoll_wait`, 1.8 sends, 1.7 receives and 1.5 settings of the timer. A `futex` call from `std::call_once` was removed.

## What remains

- The bench drops a call that gets `not_owner`, and counts it. It forwards nothing, so a deploy's longest wait is not measured. No run here was long enough for the warm share of cache misses.
- A host does not shed load: calls queue until their timeouts.
- `prefetch` reads at the newest version, so in a large cluster it waits for the paced log, which a first attempt's reads do not.
- `examples/arcade` and the tutorial use sessions.
