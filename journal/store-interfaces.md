# Narrow store interfaces

## Problem

The table service stands in for a managed database, but nobody could have written that adapter. `Store` had 31 methods and 7 callbacks, passed protobuf
messages, and spoke of quorums and shards. `src/node` constructed it. The leader's unit tests faked it, with most methods empty.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Methods that need the lease | A `FencedLog` object, which exists only for one epoch | Preconditions on `Store` |
| Read types | Plain structs whose packed strings are moved from and to the messages | Passing the messages on, which ties an adapter to the client protocol. The structs cost a few allocations for each read, which were not timed separately |
| Log records | `LogRecord`, declared but not defined in the interface. It is the stored form | A second record type, which a standby would have to convert to |
| `drain`, `replace-log` and the topology in `status` | Opaque bytes between the store and its own tools | A neutral model of servers, which no managed database has |
| Cancellation | Explicit calls, as before | A handle for each call, which adds an allocation to each watch |

Two parts still resemble the table service: `StoreAccess::endpoint_mask` and `ApplyState`. Only the handover rule reads them, and an adapter may leave them empty.

## Checks

The change was meant to keep the behavior, so the simulator's trace hashes of 60 seeds were compared. At first all differed, because the read router
started its timer after the log follower and no longer before it. With that order restored, 58 were equal. In the other two, the first difference is the order in which
a node closes its connections to shard replicas; its cause was not confirmed.

One contract suite of 24 tests runs against the table service and an in-memory store. Four of them first failed on table servers that had only just started,
and pass after a delay of 1 s. The memory store first had no lease expiry, which the test of a paused holder needs.
