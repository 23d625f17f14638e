# A rolled-back version advance spoiled a standby's conflict history

Found by a model acting as tester (model-labelled), by reading.

- **Symptom.** A leader was deposed while a restore or an import advanced the version. When it led again, it rejected reads of every key
  that had been written meanwhile with `transaction_too_old`.
- **Cause.** After a rollback, later writes are indexed at the highest undone version until the log reaches it. After an undone advance it
  never does.
- **Fix.** A rollback of more than 65,536 versions discards the resolver, and the node starts again from the tail of the log.
- **Test.** `RollbackTest.UndoneVersionAdvanceLeavesLaterHistoryExact`.
- **Cost.** That node lacks the older history, like a new standby.
