# A full archive disk could never be freed

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A writer with a lower `--retention-days` failed with `out_of_space`.

**Cause.** It wrote a manifest before any removal.

**Fix.** If that write does not fit, it first removes the expired files. A directory also holds a reserve of 1 MiB, which a lower retention period releases. A
disk without room for a second copy of the rows must still grow, because the only copy never expires.

**Tests.** `ArchiveFaultTest.ShorterRetentionFreesAFullTarget`, `ArchiveFaultTest.ShorterRetentionReleasesTheReserveOfADirectory`.

**Cost.** 1 MiB of each archive directory.
