# An import's wait for the archive missed a loss that was already refilled

Found by reading.

- **Symptom.** If an import's range was lost and refilled with `--force` between two polls, the command could report success once the archive had the refill, which lacks its rows.
- **Cause.** It looked only at the ranges that were lost at the time of each poll.
- **Fix.** The leader also reports the newest refill of the range. With [the copy before the publication](../archive-before-publication.md), only an import beside a stopped writer gets this far.
- **Tests.** `test_import_fails_if_its_range_is_lost_before_it_is_archived`.
