# A deleted client is a client row under a hashed ID

## Problem

A client ID often names a player, and its rows stayed forever. Clearing them would make the ID look unused: a delayed commit would be
applied again, and a new session would reuse a generation that an old one still holds.

## Options

| Option | Assessment |
| --- | --- |
| Hash the ID in every client row's key | Not built. Each commit would need the hash, the log could no longer share the ID between a commit and its row, and stored rows would need a migration. |
| Tombstones under a prefix of their own | Not built. They would need a second cache, preloader and rollback, or else every new ID would read the store. |
| Tombstones as client rows of reserved IDs | Built. Only an ID without a row is hashed, and only after the cluster's first deletion. |

The hash key is a system row too, because a restored cluster has a new ID and must still find its tombstones. It protects against precomputed
hashes, but not against an administrator who reads the key and guesses an ID.

## Rules

- A deletion is the conditional opening of a session that is released at once. A delayed deletion, opening or claim therefore gets `conflict`, and a commit outside a session is aborted.
- A deleted record stays a tombstone until a session opens. Otherwise the fenced session's `close` would store the ID again.
- It stores no outcome, because an overflow row names the ID. Aborting a caller's sequence raises the watermark instead.
- The sessions' watermark is their last committed sequence. A commit that landed gets `outcome_discarded`, and only one that did not gets `session_fenced`.

The simulator detects the absence of the caller's watermark, and of the tombstone's read after a cache miss. One Python thread made 1,000 deletions in 1.04 s, and 1,000 openings in 0.93 s.
