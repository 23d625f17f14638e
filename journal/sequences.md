# One sequence, one commit

## The problem

Random crashes and partitions lost nothing, but scripts that mixed the client's calls did. On 05028c2:

| Calls | Result |
| --- | --- |
| A session commits with `sequence=1`, then automatically | 4 commits acknowledged, 3 stored |
| A fenced writer reaches a sequence of its successor, by naming it or after 1,000,000 rejections | It is told of success |
| `db.begin()` resends a session's unknown commit | `session_fenced`, and then the original lands |
| `commit(client_id, sequence)` times out behind a read, then `commit()` | Applied twice |
| Two unawaited commits of a session, the first held by a reservation | Reordered in 150 of 150 pairs |
| 100 reopenings of a session | 2 rows each, forever |

The workload had used each kind of identity on a client ID of its own, so the checker never saw two kinds meet. The options
below were compared by reasoning; only the chosen ones were built.

## Where automatic sequences live

| Option | Objection |
| --- | --- |
| Skip past each caller-owned sequence | The caller may choose one that a session has already used, or that a later session will. |
| Flag the kind in the request | `get_outcome(client_id, sequence)` and a resend from another process carry no flag. |
| Split the old range at 2^62 | Breaks callers that use 63-bit hashes, and stored rows may already be above the split. |
| Generation in the high bits | 63 bits give 2^23 generations of 2^40 commits at best. A busy session reaches either within months. |
| **Above 2^63, with a gap between sessions** | The numbers need an unsigned type. |

The two ranges have separate watermarks. With one, acknowledging a session's unknown commit would have discarded every
caller-owned sequence of the ID for good.

A caller may still name an automatic sequence, because that is how an unknown commit is resent. A resend and a guess look alike
to the leader, so the session refuses each of its sequences that it has not reported as unknown. Generated IDs keep small
numbers, which the command line prints as JSON, and step by 1,000: the neighbors of a known sequence are then never the pool's.

The old gap failed because `session_fenced` counted as a decision, so a fenced writer kept advancing. Now only a stored
outcome advances the limit, and a session that knows of its fence assigns nothing. A session that has used up its gap
on refusals gets `unavailable`, not a false `session_fenced`, and its idle acknowledgement restores the gap.

One ambiguity remains by definition: if two sessions use the same caller-owned sequence, `get_outcome` answers for whichever
was decided.

## Order

Aborting an overtaken commit makes the order safe, but alone it would abort every commit that a reservation holds. So a request joins the
earlier ones of its session before anything else may delay it: in a reservation, a client row's load, or a long read check.
My first order of these tests asked the loader first. A `get_outcome` could then start a load, the loader took the later commit, and
the earlier one arrived behind it. A reservation never holds its owner's session, which would wait for itself. The client had a fourth delay: a commit
that waits for a watch's read took its sequence only afterwards. Later commits of the session now queue behind it.

## Rows that reopening left

One row was the last outcome, which no later commit acknowledged. The other recorded the session's discarded run, and I first
took it for an oversight. It is not: above the run, `get_outcome` must say "not committed" to a writer that may still be waiting, and inside
it, it must not. That boundary can be forgotten only when the writer says that it has ended. So `close` discards the session's unused
sequences too, and its run merges with its neighbors. Both sides round the end of a session to the same multiple, so
that this works after the successor has opened. A dropped session, a fenced one, and one that its own client reopens all end
this way. A crashed process still leaves the boundary. Avoiding that would need a round trip before the first commit after each idle period.

Only the lowest of 5 runs overflows into a row. A later acknowledgement that starts inside such a run must not clear that row, or the
sequences before it would become undecided again; the row therefore records where overflowed runs end.

Acknowledging after 1 s of idleness would nearly double the leader's requests for actors that act every 33 s. A client
that is committing therefore sends at most 32 such requests per second, and a quiet one 4,096.

## The client row

Each commit rewrites the inline outcomes. Version 2 stores each relative to the previous one: 11 bytes for a commit, of which 8 are the hash.
The generation costs nothing while it equals the row's. Caller-owned outcomes keep the limit of 4, since many callers never acknowledge.

## Checks

The workload now mixes all kinds of identity on one client ID. With one rule switched off, the first failing seed was:

| Rule | Seed |
| --- | --- |
| `session_sequence_gap` | 3 |
| `outcome_generation`, `reserved_sequences` | 4 |
| `unknown_session_opening` | 10 |
| `sessionless_abort` | 25 |
| `session_order` | None in 70 s of seeds: connections keep their order, and a node resends oldest first. A scenario drops the first commit instead. |

The workload first delayed a commit with a watch. That broke two scenarios that count registrations, so it uses a read.
After 10 and after 100 logins of each of 20 actors, a backup has the same 42 rows.

## Smaller decisions

- **Retryable rejections under a caller-owned ID.** Making only the first retryable would keep loops working that take a new sequence.
  But a node's resend after a failover is a repetition too, so the flag would depend on timing. None is retryable.
- **Full disks.** The leader's cache includes outcomes in flight, which cannot be released. A committed outcome never changes, so the node reads it
  from the store, with no leader, before it refuses a repeated commit or `get_outcome`.
- **Conflicts without fields** had three sources. A validation hid the version of a write in flight: an explicit commit now waits for that batch,
  and `run` still does not. A stored conflict had no range: it now has a hash that selects the range among the
  request's reads, instead of up to 20 kB of keys. A client's own queue reported its timeout as a conflict.
