# A burst of writes to a shared cached range stopped all watches

**Found by** three models acting as testers (model-labelled).

**Symptom.** 15,000 or more sessions cached one range, and another client wrote to it 100,000 times. The `shard-watch` thread of
every replica then stayed busy, and no watch completed for as long as the testers waited.

**Cause.** The work was the product of writes and ranges. An ended subscription stayed in the index until a later timer, and
a resume check stayed there for the whole pass. The node left the silent replica after 1 s, and the clients asked the next
replica for the same work.

**Fix.**

- A resume check is in the index only from its version to the first later write to its range. A step adds at most 2,048.
  The check of a closed connection still runs, but costs one insertion and at most one match.
- A write that finds ended subscriptions removes them from the index, in one traversal.
- After 1,000,000 matches in one iteration of the loop, each further match ends its subscription.
- A range reloads once four attempts to resume it have each failed after 500 ms or more.

**Tests.** `NotificationCostTest.ResumeChecks*`, `NotificationCostTest.WriteBurstToSharedRange`,
`RangeCacheTest.ReloadsWhenEveryResumptionStalls`, `RangeIndexTest.BulkRemovalKeepsTheOtherRanges`.

**Cost.** During such a burst, other ranges that are written in the same iteration reload too. No format changed.
