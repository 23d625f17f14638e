# A transient error at the writer's start ended it

Found by the simulator, in 2 of 100 seeds, once it ran the production writer.

- **Symptom.** After a temporary error of the target during its start, the writer's next attempt failed with "probe exists", and the command exited.
- **Cause.** The writer tests conditional writes with a file named after its ID. The failed attempt had left that file.
- **Fix.** The test removes the file first.
- **Tests.** `ArchiveFaultTest.WriterStartsAfterErrorAtAnyStep`.
