# Lost ranges

## Problem

After all three disks of a shard were erased, commits to it were still acknowledged, and never readable. The shard also stopped log
trimming, balancing, drains of its servers and every backup, so the healthy rest could not be rescued.

## Decision

A lost shard stays in the topology, without servers. Reassigning it to empty replicas was rejected: any path that missed the flag would
then report its rows as absent, whereas now such a path can only fail.

The request of `drain --force` decides, not a later planning round. A planner would have to take "down for 2 s" as the sign that
no copy is left, so a restart of the last working replica could lose a shard. A working copy outweighs the declaration, which also makes
the command safe for a server that runs again on an erased disk and holds other shards.

The resolver knows only `BlockedRanges`, each with an error, so a reserved range needs just another error code. The check follows deduplication
and the session rules, so a resent commit keeps its outcome. It precedes the conflict check, because a retry would be useless.

With lost system rows, the leader refuses with `unavailable` instead. `range_lost` says that a commit did not land, and without its outcome row that is unknown.

A backup lists what it lacks. A prefix restore from it refuses those keys, since it would delete the live rows.

A lost range cannot yet be refilled in place. That needs an import, which publishes a range in one commit.
