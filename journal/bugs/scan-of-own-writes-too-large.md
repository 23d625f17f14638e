# One `get_range` after 3.9 MiB of writes failed with `too_large`

Found by a model acting as tester (model-labelled).

- **Symptom.** The commit counted 12 MB.
- **Cause.** A scan's read range is split at each of the transaction's writes, so each written key counted three times.
- **Fix.** A transaction that exceeds a limit first joins the ranges that only its own writes separate.
- **Test.** `CommitTest.ScanOfOwnWritesCountsAsOneRange`.
- **Cost.** Such a transaction also conflicts with other writes to those keys.
