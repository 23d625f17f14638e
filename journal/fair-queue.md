# Sharing the leader between connections

## Problem

The leader decided in arrival order. One client with 1,000 commits of 100 KiB in flight on links of 500 Mbit/s raised a game's p99 from 2 ms to 12 s.
Two clients with transactions of 10,000 `clear_range` calls raised it to 1.6 s.

## Design

`FairQueue` is a deficit round robin over client connections, with turns of 16 KiB or 16 µs of estimated indexing. A small request bypasses it while one batch
takes all waiting requests, so the usual peak pays only for a comparison. When every request takes a turn, the queue has about 7% of the deciding thread.

Order is not enough, because a small commit also waits for what was decided before it. Two limits apply to a connection while another one sends small commits:

- If more bytes are in flight than the log commits in 4 ms, and than half a batch, it gets one turn in a batch, and repays a large request eight times more slowly.
- Requests with at least 2 ms of estimated work go in arrival order, and each is followed by a pause of 20 times its work.

## Measurements

The game has 20,000 cached actors at 3,000 commits/s on 6 nodes. Each figure is the median p99 of three periods with the trigger, and in brackets without it.
The machine was shared, with load averages of 45 to 110. The figures for 0.4.0 are from an idle one. All data was verified.

| Design | Large commits | Cleared ranges |
| --- | --- | --- |
| 0.4.0 | 12,400 ms (2.0) | 1,600 ms (1.9) |
| Turns, 8 ms or a whole batch in flight, pauses (ff25a416) | 86 (7.7) | 113 (5.5) |
| Half a batch, slower repayment, and one search for a cleared range | 48 (10.2) | 123 (14.3) |
| 4 ms in flight (7e0cc8d0) | 44 (11.3) | |

**The goal of 20 ms is missed in both cases.** One transaction of 10,000 clears takes about 40 ms in the leader and then 77 ms in each shard replica, mostly in searches of
`std::map`, and later commits and reads wait for both. Pauses make that rarer, not shorter. The estimate is 22 ms. Saving three of the leader's four searches changed nothing visible.
The cause of the remaining 44 ms was not measured. In the simulator, with only the log's links limited, the p99 is below 30 ms, against 188 ms in arrival order.

The cost is the bulk job's time: 60 such transactions take 27 s beside a game, against 3.6 s.

## What failed

A tester, which is a model, found these in the first version (model-labelled).

- Copies of decided commits were paced too. A backlog longer than a node's hold time made the client resend, and then never drained. A request that writes nothing is now refunded,
  and beyond 2 s of pauses further ones are refused, unless they belong to a session or are resends.
- Before `tillerkv upgrade`, all clients of a node count as one connection, so the pauses delayed the small commits of that node. That connection is no longer limited.
- An expensive request was charged twice, by its pause and as a debt. A connection with a debt lost every pause to one that sent a request at a time. They now go in arrival order.

## Limits

Apply lag still throttles all clients. The requests of one connection stay in order, so its `get_outcome` waits behind its own backlog.
