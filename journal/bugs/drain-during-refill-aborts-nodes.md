# A drain during the refill of a lost range aborted every node

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A server that was to hold the refilled range was retired just before the publication. The leader aborted, and so did each node that the request was resent to.

**Cause.** The publication made the retired server a replica, and the log writer asserts that a topology is valid. A range that was lost just before its publication would likewise have had no replica.

**Fix.** The publication fails with `conflict` while a lost shard lacks usable servers, and the importer's next query chooses others. Every topology that a request has produced is validated, and an invalid one is returned as an error.

**Tests.** `ImportStepsTest.RefillIsNotPublishedOnRetiredServer`, `ImportStepsTest.RangeThatWasLostAfterTheLastQueryIsNotPublishedWithoutReplicas`.

**Cost.** One validation per changed topology, and a repeated publication after such a drain. Not measured.
