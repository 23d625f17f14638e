# Client IDs and retries in the client library

## Generated IDs

The store keeps every outcome until the client acknowledges it, in one row per client ID that holds a few outcomes
inline. A `Database` may have thousands of commits in flight. The options were compared by reasoning; only the last was
built, so there are no numbers for the others.

| Option | Stored state | Objection |
| --- | --- | --- |
| One ID per `Database` | One outcome per commit in flight | Nearly every commit overflows the row: an extra row to write and later to delete. One slow commit holds back the acknowledgement of all later ones. |
| One ID per commit | One row per commit, forever | A row cannot be deleted, because its watermark is what stops a delayed copy. |
| A pool, one commit in flight per ID | One row per slot | Rows outlive the process: as many as its peak concurrency. |

The pool's IDs are 96 random bits and a slot number. Each commit acknowledges all earlier sequences of its slot, so a row
holds one outcome and acknowledgement needs no request. The most recently freed slot is reused first, which keeps the
rows in the leader's cache.

- A slot whose commit ended unknown is retired. Its outcome stays until the caller acknowledges it, and blocks nothing.
- A refused commit that cannot take effect still uses up its sequence. Otherwise `get_outcome` for that identity would
  later report another transaction's commit.
- A forked child starts a new client with a new prefix, and never touches the inherited one.

Not solved: the rows of exited processes are never removed.

A session has one ID by definition; [sequences.md](sequences.md) has its later changes. It sends the current run of consecutive delivered sequences, which restarts after an
unknown one.

## Retryable or unknown

A commit may have taken effect if any copy was written to a connection and no reply said that the node had not forwarded
it. Three rules keep that case rare:

- The node's timeout ends up to 250 ms before the caller's, so that its refusal arrives in time.
- A refused commit that cannot have taken effect is not resent within that margin.
- When the client leaves a working node, the old connection stays open until its requests have ended.

## One hot key

With exponential backoff, the caller that has lost most often tries least often. The backoff limit therefore rises to
8 ms and falls again after the fifth conflict. Within one `Database`, runs that read and write the same contended key also
queue in arrival order, from their second conflict on. Runs that only read the key do not queue: they can all commit
together, and queueing them would serialize them for as long as the queue is not empty.

Python callers incrementing one key for 3 s; 3 nodes and 3 table servers on one 32-core machine at load average 56. One
run each, so the rates mean little.

| Processes x threads | Commits/s | Commits per caller | Worst `run` | Abort ratio |
| --- | --- | --- | --- | --- |
| 1 x 32 | 471 | 43 to 47 | 130 ms | 0.01 |
| 1 x 8, one caller sleeps 10 ms after its read | 237 | 66 to 93 | 75 ms | 0.01 |
| 8 x 1 | 178 | 26 to 93 | 540 ms | 0.82 |
| 4 x 8 | 207 | 12 to 27 | 448 ms | 0.68 |
| 4 x 1, one caller sleeps 10 ms after its read | 210 | 1 to 274 | 3,026 ms | 0.61 |

The last row is starvation: the slow caller committed only when the others had stopped. The winners see no conflict, so
no client-side rule can make them yield. It needs the leader to reserve the key for a caller that has lost repeatedly.
