# An import took a disk's free space below 256 MiB

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** 179 to 240 MiB remained on a disk of 500 MiB.

**Cause.** The check used a statistic that was up to 100 ms old, and ignored the files that were being written.

**Fix.** It measures the disk, and leaves room for one such file from each of the four writing threads.

**Tests.** `StagingSpaceTest.LeavesRoomForTheFilesOfAllWriters`.

**Cost.** An import is refused earlier on a nearly full disk. Not measured.
