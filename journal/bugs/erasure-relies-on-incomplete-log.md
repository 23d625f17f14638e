# All replicas of a moved shard erased their rows, and none could rebuild them

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** In a cluster whose log was never trimmed, a shard moved to three new servers. After one damaged byte on each, or 6 s of read errors,
all three erased their stores and waited to copy from each other.

**Cause.** A server could erase its store whenever no connected log replica had announced a trim. But a replay also replays the topologies, and applies
no write of a range before the record that assigns it. One log replica with an emptied disk also made a trimmed log look complete.

**Fix.** `RepairSources` follows the log from index 1 without mutations, as the replay would. The log counts as a source only for a shard that every
topology in it assigns to this server, and only after the stream has reached the commit index without a gap. Such replicas now take turns too.

**Test.** `RepairTest.CompleteLogIsNoSourceForMovedShard`, which fails at 7d41fee.

**Cost.** A damaged server reads the record headers of an untrimmed log once.
