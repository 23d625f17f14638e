# `restore --lost-shards` found no intact version after two losses

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** An archive began and ended without a range, and held it in between. The command reported that no version held it.

**Cause.** The search bisected a predicate that is not monotonic.

**Fix.** It steps from the newest version to the one before each lost file.

**Tests.** `LostPartitionsTest.FindsNewestIntactVersionAfterTwoLosses`.

**Cost.** None.
