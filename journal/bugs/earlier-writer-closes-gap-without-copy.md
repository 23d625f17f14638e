# A gap that a writer of 0.3.0 had closed without a copy stayed closed

**Found by** a model that reviewed the archive's fixes (model-labelled), by reading.

**How it showed.** In a unit test that removes the gap as 0.3.0 does, the next writer listed the newest version as restorable, and its restore failed with `corruption`.

**Cause.** Release 0.3.0 ignores the mark of a missing row file, so it takes that file for the copy that ends its gap. Later writers skip marked files.

**Fix.** A writer derives the gaps of all marked row files again when it opens the archive.

**Test.** `ArchiveFaultTest.WriterReopensGapThatEarlierReleaseClosedWithoutCopy`. It was not run with the real 0.3.0 program.

**Cost.** One copy of the manifest in memory at the start, if a file is marked.
