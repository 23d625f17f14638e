# Storing outcomes

## Problem

Every commit's outcome is kept like data until the client acknowledges it, and is applied on three replicas. An
`arcade` commit writes 2.6 user rows, so the bookkeeping can easily cost more than the commit.

## Options

Row counts are calculated, not measured.

| Option | System row writes for each commit | Problem |
| --- | --- | --- |
| One row for each outcome, and one for the watermark | 3: insert, later delete, watermark | More than doubles the writes, and leaves tombstones. |
| One row for each client and batch | 2 to 3 with one ID for each actor | Helps only shared IDs. |
| One row for each client, holding all its outcomes | 1 | The row grows without bound if the caller never acknowledges. |
| One row with up to 4 outcomes; older ones overflow into rows | 1 | Chosen. Needs serial clients, which the library provides with a pool of generated IDs. |

The row is self-contained, so a standby's cache entry is complete after replaying a single commit of that client.

## Consequences

- A batch with only rejections takes one version, because system rows are versioned like any other. The first
  plan was that rejections take no version.
- `session_fenced` is not stored as an outcome. If it were, an old copy of an actor could use up the sequence that the
  new copy is about to commit under a caller-owned ID.
- A later session starts 1,000,000 sequences after the previous one. Otherwise the old copy's undecided sequence N and
  the new session's N are the same key, and the old copy could be told that its commit took effect.
- A watermark alone cannot express "the new session delivered its outcomes, but the old session's last one is still
  unclaimed". The row therefore holds one more discarded run, and earlier runs overflow.
- `open_session` is conditional on the current generation. Unconditional, a delayed duplicate would fence the session
  that was opened after it. Reopening costs one more round trip, which writes nothing.
