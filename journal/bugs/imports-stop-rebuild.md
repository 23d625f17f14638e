# A series of small imports stopped the rebuild of a dead table server

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** Beside twelve loops of imports, 0 to 4 shards were rebuilt in 30 s, against 240 without them.

**Cause.** A plan starts only while no topology change is being committed, and is discarded if one overtakes it. Import steps were always ready.

**Fix.** Once a plan has been prevented or discarded, import steps wait until the next one has been executed.
That alone rebuilt only 8 shards in one run on an overloaded machine, because a move ends only on a report for the newest topology. The steps therefore also wait while a working target of a move has not sent one.

**Tests.** `ContinuousImportTest.DeadServerIsReplacedDuringContinuousImportSteps`.

**Cost and limits.** An import step can wait for one planning interval, 250 ms, and during moves also for their targets to apply the newest topology.
