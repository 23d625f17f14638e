# A server that waited behind the trimmed log stopped all commits

**Found by** a model acting as tester (model-labelled), on real processes. It was a regression of [an earlier fix](read-errors-discard-flush.md).

**How it showed.** All replicas of one shard were down, and commits to other shards continued. They stopped when one replica returned with rows older than the log.

**Cause.** That server keeps its rows, and applies nothing, until another replica returns. As the only connected replica, it set the limit of the commit throttle.

**Fix.** The throttle ignores a server whose next record a log replica has discarded. Slower commits cannot help it.

**Test.** `TableManagerTest.ReplicaBehindTrimmedLogThrottlesNothing`.
