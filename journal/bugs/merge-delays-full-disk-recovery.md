# After a deletion on full disks, commits failed although the disks had grown

**Found by** a model acting as tester (model-labelled), on real processes. It was a regression of [an earlier fix](cleared-space-stays-occupied.md).

**How it showed.** Row disks of 240 MiB filled, 30% of the rows were deleted, and the disks were tripled. Writes failed for another 26 to 52 s.

**Cause.** A full store neither tested the disk nor released the reserve while a merge step ran, and it slept for up to 1 s between steps.

**Fix.** A step delays both only if it has borrowed from the reserve, or leaves no room for the test write. The end of a step ends the sleep.
The same case then resumed after 1 s, in one run.

**Test.** `PersistentFaultTest.FlushesResumeDuringCompactionOfDeletion`. The shorter sleep has no test of its own.
