# Many small range clears beside a large value stalled all reads

Found by a model acting as tester (model-labelled).

- **Symptom.** After 480,000 clears of empty ranges before a row of 1 MB, reads of other keys timed out on every replica.
- **Cause.** A flush created a cursor for each cleared range, and each seek read and verified the block of the next row.
- **Fix.** The ranges of a flush share one cursor, which does not move for a range that ends before its position.
- **Test.** `ClearCostTest.FlushOfEmptyRangesReadsFollowingRowOnce`.
