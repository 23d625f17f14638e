# A watch hung on a busy node that had lost one shard

**Found by** a model acting as tester (model-labelled).

**Symptom.** A node reached no replica of one shard. A watch on that shard timed out, although the client reached other nodes.

**Cause.** The node reported `unavailable`, which makes a client move, after three losses in a row. One counter covered all
shards, and any successful registration reset it.

**Fix.** Losses are counted for each replica, and only that replica's progress or 10 s without a failure reset its count. The
node reports `unavailable` once it has lost every replica of a shard.

**Test.** `WatchTest.LeavesBusyNodeThatHasLostOneShard`.

**Cost.** If all replicas of a shard restart within 10 s, a client may change its node without need.
