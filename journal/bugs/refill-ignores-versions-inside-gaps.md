# A refill dropped imported rows that the archive held

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** An old log file of the archive was missing, and the writer had not yet copied all rows again. `restore --lost-shards` called a later, archived import missing, and with `--force` refilled 1,001 of 2,000 rows.

**Cause.** The refill started from the newest version at which all keys were restorable, which precedes any open gap. The log lacks the rows of each import after it.

**Fix.** Each part of a lost range starts from the newest version at which that part needs no lost or damaged file, also inside a gap.

**Test.** `LostPartitionsTest.DamagedFileAffectsOnlyTheRangesThatNeedIt`. The tester's script passes.

**Cost.** During a gap, a lost range can be divided into more parts, each of which is one import. Not measured.
