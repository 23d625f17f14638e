# The cluster version

## Problem

Each change of a format needed a stop of all servers, and allowed no rollback.

## Decision

| Option | Assessment |
| --- | --- |
| Negotiate on each connection | Not built. It does not cover stored records, which every replica must read |
| Raise the version once all servers support it | Not built. The last restart would end the chance of a rollback |
| **An operator raises it with one log record** | All servers change at the same index. Until then, the new release writes only old formats |

[src/protocol/cluster_version.h](../src/protocol/cluster_version.h) has the rules.

## Test

`tillerkv_next` differs from `tillerkv` in one object file, and supports one more version, whose records `tillerkv` cannot parse.
`tests/compatibility/test_rolling_upgrade.py` upgrades and rolls back between the two under load. Both come from one source tree, so
each later release still needs that test against its real predecessor.

## What 0.4.0 sends or stores at version 3

A model compared `git diff 6a666fef -- proto` with the code of both releases (model-labelled). Release 0.3.0 discards no unknown field, and refuses only a client's frame with more than 16.
A field needs version 4 if a server of 0.3.0 that ignores it, or passes it on, makes an outcome worse than in a cluster of 0.3.0 alone.

| Fields | With a server of 0.3.0 |
| --- | --- |
| `DiskBinding.max_adopted_epoch` | **Not safe, and now behind version 4.** That replica keeps the last value for a disk instead of the highest, so a candidate could take an undecided binding for a decided one |
| `VoteRequest.scrubs_log`, `LogStatus.scrub_counts` | It replies without the counts, and `scrub` reports that server as incomplete |
| `LogNotice.retention_bytes` | It is 0, and the leader uses the lowest bound on the log, 2 GiB |
| `NodeStatus.topology_commit_index` | It is 0, for which the administrative commands have their own rule |
| `LogNotice.trim_index` | It is 0. The receiver takes the maximum with `base_index`, which 0.3.0 sends |
| `LogNotice.lease_extension_ms` | It extends no lease. Safety depends on no lease duration |
| `CommitPoint.previous_epoch` | It passes the value on with the topology. Its own recovery points have 0, which the readers treat as unknown |
| `LogState.divergence_reason` | After a rollback, the replica runs as it would have under 0.3.0 |
| `LogStatus.divergence_reason` and `damaged_index`, `NodeStatus.unreached_tables` | They only describe a state |
| `SilentLeases.grace_ms`, `OwnershipRequest.send_time_us` | Its leader ends leases by the rules of 0.3.0. The new fields only delay an end |

The fields of imports, restores, archives and repairs were not part of this comparison.
`simulator --cluster-version 3` runs random seeds with this release's rules for version 3. It contains no code of 0.3.0.

## Rolling only from cluster version 4

Four known issues needed a running server of 0.3.0, and 15 branches in servers and commands existed only for one. Release 0.5.0 rolls only from 0.4.0 at version 4, and deletes them.

| Option for stored data of version 3 | Assessment |
| --- | --- |
| Raise `kMinClusterVersion` | Not built. `get_cluster_version` clamps to it, so a stored topology difference with an import would be read by the rules of version 4, as `corruption` |
| Open it only with an option | Not built. The data of every release must open |
| **The first leader raises it to 4** | A stopped cluster starts as before. A server of 0.3.0 that returns finds the higher version, and exits |

A server cannot tell a stop of the whole cluster from a rolling upgrade by its disk, so it asks its `--tables` before it opens anything. The first answer at version 4 or later ends that check,
so it delays a start only while no listed server answers and one hangs, by at most 2 s. A server that the check misses is safe too: every channel between servers refuses 0.3.0.

Two checks of version 4 remain in the row store, because a lone server opens its rows before any leader has raised the version, and 0.3.0 must still read them then.
