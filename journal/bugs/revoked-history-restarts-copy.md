# On nearly full disks, a copy could restart forever

**Found by** a model, from warnings in a run with 460 table servers whose disks were about 80% full (model-labelled). The copies in the four logs that were read advanced between their
failures. The endless case was reproduced only in a simulated cluster.

**How it showed.** `cannot copy the rows from K: the replica lacks the versions below N`, or `the store does not accept rows of version N`, every 10 to 20 s.

**Cause.** A transfer starts at the oldest retained version, and holds it. A server without space for old versions revokes all that are beyond the retention period, also the held ones. Each
revocation discarded up to 4 s of a transfer. If they came more often than that, no transfer ended.

**Fix.** A discarded base version now counts as unreadable history, like a damaged one. After four such failures at one key over 15 s, the copy starts at the newest version, and each of its
transfers reads rows for at most half of the retention period.

**Test.** `RevokedCopyTest.CompletesAlthoughEachTransferOutlastsItsBaseVersion`, with full sources and with a full target.

**Cost.** Such a copy lacks the retained versions, so a move then waits for the retention period. A copy that advances between its failures still repeats that work, and logs the warnings.

**The allowance of 0** for pins in that run is intended: pins get none of the quarter of the database's size that compactions need, and 5 GB free beside 20 GB of rows is that quarter.
