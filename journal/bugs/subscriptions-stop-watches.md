# A read-only client's subscriptions stopped all watches

**Found by** a model acting as tester (model-labelled).

**Symptom.** One connection held 500,000 subscriptions to all keys at a future version while others wrote. No watch completed,
still 65 s after it had closed.

**Cause.** A write below a subscription's version was skipped, so it cost a match but no bytes, and only bytes were limited.

**Fix.** Every match counts against the limit of [an iteration](write-burst-stops-watches.md). The other costs of one
connection's messages are now bounded too:

| Cost | Bound |
| --- | --- |
| Replacing subscriptions | 100,000 a second after a burst of 1,000,000. Long bounds count once per 128 bytes |
| A watch registers with each shard that it overlaps | 1,000,000 registrations, and 100,000 new ones a second |
| Cancellations | One for each subscription; more end the stream |
| One write that ends many watches | The replica reports 2,048 in a step |
| Unread updates of many clients | 128 MiB for all that have over 1 MiB |

**Tests.** `NotificationCostTest.WriteBurstToSubscriptionsAtFutureVersion`, `NotificationCostTest.Router*`,
`WatchTest.WatchCountsOnceForEachShard`,
`ManyWatchesTest.ReplicaReportsOneRecordInSlices`, `RangeCacheTest.SlowClientsShareOneLimitOfUnsentUpdates`.

**Cost.** A client above a rate limit is refused, and tries again after its usual delay. No format changed.
