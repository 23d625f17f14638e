# The benchmark verified a data set without its archive rows

- **Cause:** Verification read only the rows that actions write.
- **Fix:** It generates each batch of archive rows again and compares it. Each guild has its own snapshot, so that terabytes need no long pin.
- **Test:** `test_each_wrong_archive_row_fails_verification`.
