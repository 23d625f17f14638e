# A start that failed during a provisional truncation marked an intact log as old

Found by a model acting as tester, on real processes (model-labelled).

- **Symptom.** Two members started with an unreadable block, and exited at a failed sync. After the errors had ended, there was no leader.
- **Cause.** Only a verified log erased its restart marker before it saved a new incarnation.
- **Fix.** A provisional log saves the marker's write count, erases the marker, and then saves the incarnation.
- **Test.** `LogReadErrorTest.CrashDuringStartWithUnreadableBlockLeavesNoOldDisk`.
- **Cost.** Two more syncs in such a start.
