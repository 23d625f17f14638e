# A GC watermark in the log

## Problem

Each replica expired versions by the pins that it had happened to receive, and a copy held only the pinned versions that it knew. A node therefore had to vote on whether a refusal meant
"expired" or "ask another", and to repeat the pins of silent clients to every table server ten times a second. Five known issues remained; [pins.md](pins.md) describes that design.

## Options

| Option | Result |
| --- | --- |
| A pin is a commit that pins its own version | Rejected: a long snapshot would need a new argument and a leader, and a past version could not be pinned |
| The leader takes the minimum of what the servers hold | Rejected: a restarted server knows no pins, so each restart among 700 servers would stop all collection for 60 s |
| Only the leader holds the pins | Rejected: each election would stop collection for 60 s, and forget paused clients |
| Each record carries the watermark and the oldest renewed pin | Chosen. It costs two varints for each record |

The pins of the last 60 s are then a function of the log. Any server that has seen that much of it proposes a watermark, and a restarted one abstains. The leader keeps no state.
A server reports a pin until it finds it in a record, which needs no timeout and covers elections. Copies carry every version above the watermark, so holders, releases, quotas of
copied snapshots, relaying and voting were deleted.

## Costs

- A pin that is held for hours makes each move copy hours of changes.
- If every replica lacks a retained version, its reads time out instead of failing at once.
- One full disk must not end all snapshots, so a revocation still needs most replicas of a shard. The leader counts that once, instead of each node for each read.
