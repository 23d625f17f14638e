# Deleted rows that no reader needed kept the disks full

- **Found by:** Repeats of `test_deletion_frees_full_row_disks`. It passed 80 of 80 runs on a busy machine, but failed 5 of 51 on an idle one.
  Commit a08d667 failed 2 of 24.
- **Symptom:** 90 s after a `clear_range` of all rows, two or three servers still could not flush.
- **Cause:** The client committed about 11 to 16 MiB between the filling of the disks and the refusal, against a reserve of 14 MiB. The buffer
  with the deletion held most of those rows, and its flush wrote them to the history, although the horizon had long passed them.
- **Fix:** A flush into the reserve writes no history if the store has none, and the horizon has reached the buffer's last version. The
  resulting files equal those after a flush and the expiry of its history. The test is unchanged, and then passed 54 of 54 idle runs.
- **Test:** `SmallDiskTest.FlushesDeletionOfExpiredWritesBeyondReserve`.
- **Cost:** None: that history would have been deleted next.
- **Limit:** Rows that the deletion leaves, and those in the two sealed buffers, must still fit. A failed flush is repeated only with 4 MiB free.
