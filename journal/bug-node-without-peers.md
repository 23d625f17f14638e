# A node that reaches no other node cannot commit (open)

**Found by** a model acting as tester (model-labelled).

**Symptom.** A node reaches the log quorum and all shards, but no other node. Its commits fail with `no_leader`. A client that
reaches another node moves there; one that reaches only this node has no service.

**Cause.** Only nodes relay commits, and the lease is not vacant.

**Why it is open.** Taking the lease would cut off all other nodes instead. The only fix is a relay through the table servers, with the
leader's announcements, credits and failure detection. That is a new path for commits, and was not built.

**Test.** `PartialPartitionTest.NodeThatReachesOnlyTableServersCommits`, marked as expected to fail.
