# A rolling restart failed an import with parts

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** Each replica was down in turn while a part was staged. The last part failed with `range_lost`, although every file was on two servers.

**Cause.** The importer took the fullest replica's total for the shard's, and only a complete replica passed files on.

**Fix.** If those totals fall short, the importer counts the distinct files of all replicas, and has the others send theirs to the first.

**Tests.** `ImportTest.PublishesPartsThatEachMissedAnotherReplica`.

**Cost and limits.** Servers of 0.3.0 ignore the new fields, and the import then fails as before.
