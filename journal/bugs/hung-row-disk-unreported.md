# `status` did not report a row disk whose syncs block

- **Found by:** A model, as a lead (model-labelled); reproduced on real processes.
- **Symptom:** At one commit a second, a server flushed nothing for 120 s, and `status` listed no problem.
- **Cause:** Only a waiting write counted as a stall, and none waits until all write buffers are full.
- **Fix:** A flush that has lasted 60 s counts too. `status` then named the server after 62 s.
- **Test:** `ShardReplicaTest.ReportsStallWhileFlushBlocks`.
- **Cost:** It caused [a regression of the throttle](hung-flush-throttles-commits.md), which is fixed.
