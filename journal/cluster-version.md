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
