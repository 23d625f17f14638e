# A refill that 0.3.0 had left missing stayed unreadable after the upgrade

**Found by** a model acting as tester, on real processes (model-labelled).

**How it showed.** [Under 0.3.0](repair-blocks-refill.md), every replica had ingested the refill and left its shard missing. After the upgrade each waited for a copy from the others.

**Cause.** The replicas had skipped all later writes to the missing shard, so their rows were outdated, and nothing showed that they were even complete.

**Fix.** The log has both. It is not trimmed while a shard has no durable replica, so it holds the publication and every later write, and the publication has the count and a checksum of the
shard's rows. `RefillRecovery` examines each wholly missing shard with a repair's mark, in a store that 0.3.0 has written. If its rows match the publication, it applies the later writes
and makes the shard available.

**Tests.** `MissingRefillTest.*`. They replace the expected failure, whose state had no publication in its trimmed log. No cluster reaches that state, and no fix could serve it: the disks
are the same with and without a skipped write. `ServesNoRefillWithoutItsLaterWrites` shows such a write.

On real processes, 0.3.0 left a refill missing and skipped three writes to it. After a rolling upgrade all rows were right, and a scrub found no difference (one run).

The first version matched the rows against the totals of any shard of the import, and so had to refuse an empty shard beside one with rows. A model acting as tester showed that with 0.3.0
(model-labelled). The totals are now selected by the topology of the publication.

That tester also restarted a server between its recovery and its flush. The others had copied a first page by then, so no replica could verify its rows any more. The recovery is now flushed
before any reader sees it (`ServesRefillOnlyOnceItIsDurable`).

**Cost.** Such a server reads the retained log and the shard once after each start. Not measured.

[Two limits](refill-recovery-has-limits.md) were found later.
