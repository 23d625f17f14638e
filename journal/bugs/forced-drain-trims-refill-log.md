# `drain --force` trimmed the commits that the refill needed

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** The log held 50 commits to a dead shard until `drain --force`, and none 0.1 s later. The next documented step, `restore --lost-shards`,
restored none of them.

**Cause.** A lost shard no longer limited the trimming of the log.

**Fix.** While any shard is lost, the log is trimmed only if a log member has less than 1 GiB free or its disk is full.

**Tests.** `LogTrimmingTest.KeepsLogForLostShardWhileLogMembersHaveSpace`, `LostRangeTest.ErasedServersRetireAndRestOfClusterDrainsAndTrimsAfterRefill`. The
latter asserted the early trimming before.

**Cost.** The log grows until every lost range is refilled, up to that limit.
