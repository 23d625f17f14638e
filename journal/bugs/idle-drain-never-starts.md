# In an idle cluster, a drain after two rebuilds never started

- **Finder:** A model acting as tester (model-labelled), on real processes.
- **Symptom:** Without commits, two dead servers were replaced and the third was drained within 60 s. The drain had started no copy after 200 s.
- **Cause:** A move needs another replica with the full history, which needs history time. The leader appended empty batches only for moves that had started.
- **Fix:** It also appends them while any flushed replica lacks the full history. That covers balancing too.
- **Test:** `TableManagerTest.NeedsHistoryTimeUntilRebuiltReplicasHaveFullHistory`. The tester's script passes.
- **Cost:** After a rebuild, an idle cluster appends two empty batches a second for one retention period.
