# A move's target with a hung disk blocked every import

- **Found by:** A model acting as tester (model-labelled), on real processes. It was a regression of the rule that imports wait for the reports of targets.
- **Symptom:** An import of 100 rows into another shard took 53 s, or failed if `--dead-server-timeout` exceeded its timeout.
- **Cause:** Import steps waited for each healthy target's report on the newest topology. A server that applies nothing stays healthy until that timeout.
- **Fix:** They do not wait for a target that has applied no record for 2 s. Its move cannot end anyway.
- **Test:** `StalledTargetOfMoveHoldsNoImportStep`.
- **Cost:** None.
