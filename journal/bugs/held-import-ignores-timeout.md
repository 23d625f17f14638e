# An import that waited for a stalled move ignored its `--timeout`

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A one-row import with `--timeout 30` still ran after 120 s, while a move of its shard was held.

**Cause.** A publication waits for the moves of its shards. The importer could not see their progress, so it counted every move as work, for which it waits without a limit.

**Fix.** The leader reports whether all targets of those moves have neither copied a byte nor waited for a rate limit for 2 s. The timeout runs while that holds. A long move that copies rows is still awaited.

**Tests.** `ImportTest.StalledMoveEndsPublicationAtTimeout`, `ImportStepsTest.MovesAreStalledOnlyWhileNoTargetCopiesRows`.

**Cost.** An import fails, and must be repeated, if a move stalls for longer than its timeout and would then have ended. A leader of 0.3.0 reports no stall.
