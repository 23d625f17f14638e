# Each failed append kept a file open

- **Found by:** A model acting as tester (model-labelled), by reading.
- **Symptom:** After 30 failed syncs the log had 32 open files, also after a restart. Intermittent errors could thus reach the limit on open files before the
  retention released them.
- **Cause:** A failed append ends its segment, and every segment held a descriptor.
- **Fix:** A faulty segment is open only during a read (`SegmentHandle`).
  The first version held a mutex while it opened the file, which could deadlock the simulator's single thread.
- **Tests:** `FailedAppendsKeepNoFileOpen`, `RemovalDuringOpeningLeavesNoFile`.
- **Cost:** One `open` for each read of a faulty or rewritten segment. Not measured.
